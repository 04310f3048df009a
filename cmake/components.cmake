add_library(twinblk_options INTERFACE)
target_include_directories(twinblk_options INTERFACE ${CMAKE_SOURCE_DIR}/src)
# Designated initializers omit fields that have defaults. g++ 12 reports false maybe-uninitialized
# and restrict warnings inside std::optional and std::string; clang-tidy reads the same flags.
target_compile_options(twinblk_options INTERFACE
  -Wall -Wextra -Wconversion -Wshadow -Werror -Wno-missing-field-initializers
  -Wno-maybe-uninitialized -Wno-restrict -Wno-unknown-warning-option -Wno-ignored-gch)
include(cmake/precompiled_headers.cmake)

# Defines the library twinblk_<name> from the sources below the current directory, and the test
# program <name>_test from its *_test.cc files. Files named *_main.cc belong to neither. A
# subdirectory with a CMakeLists.txt is a separate component. With WITHOUT_DISCOVERY, the caller
# adds the tests to ctest.
function(add_component name)
  cmake_parse_arguments(argument "WITHOUT_DISCOVERY" "" "LIBRARIES;TEST_LIBRARIES" ${ARGN})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  file(GLOB_RECURSE nested_files */CMakeLists.txt)
  foreach(nested_file IN LISTS nested_files)
    cmake_path(GET nested_file PARENT_PATH nested_directory)
    file(GLOB_RECURSE nested_sources ${nested_directory}/*.cc)
    list(REMOVE_ITEM sources ${nested_sources})
  endforeach()
  set(test_sources ${sources})
  list(FILTER test_sources INCLUDE REGEX "_test\\.cc$")
  list(FILTER sources EXCLUDE REGEX "_(test|main)\\.cc$")
  if(sources)
    add_library(twinblk_${name} STATIC ${sources})
    target_link_libraries(twinblk_${name} PUBLIC twinblk_options ${argument_LIBRARIES})
    target_precompile_headers(twinblk_${name} REUSE_FROM library_pch)
  else()
    add_library(twinblk_${name} INTERFACE)
    target_link_libraries(twinblk_${name} INTERFACE twinblk_options ${argument_LIBRARIES})
  endif()
  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE
      twinblk_${name} ${argument_TEST_LIBRARIES} GTest::gmock_main)
    target_precompile_headers(${name}_test REUSE_FROM test_pch)
    if(NOT argument_WITHOUT_DISCOVERY)
      gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120)
    endif()
  endif()
endfunction()

include(GoogleTest)
