# Two precompiled headers that all components share: one for libraries and one for tests. They hold
# only other projects' headers, so no edit here invalidates them. journal/decisions/ci-time.md has the gain.
set(library_headers
  <absl/container/btree_map.h> <absl/container/flat_hash_map.h> <absl/container/inlined_vector.h>
  <boost/intrusive/list.hpp> <fmt/format.h> <google/protobuf/generated_message_reflection.h>
  <google/protobuf/message.h> <spdlog/spdlog.h>
  <coroutine> <deque> <filesystem> <map> <set> <span> <variant>)
file(CONFIGURE OUTPUT empty.cc CONTENT "")

add_library(library_pch OBJECT ${CMAKE_BINARY_DIR}/empty.cc)
target_link_libraries(library_pch PRIVATE twinblk_options Boost::headers spdlog::spdlog)
target_precompile_headers(library_pch PRIVATE ${library_headers})

add_library(test_pch OBJECT ${CMAKE_BINARY_DIR}/empty.cc)
target_link_libraries(test_pch PRIVATE twinblk_options Boost::headers spdlog::spdlog GTest::gmock)
target_precompile_headers(test_pch PRIVATE ${library_headers} <gmock/gmock.h>)
