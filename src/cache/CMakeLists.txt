add_component(cache LIBRARIES twinblk_backend absl::function_ref TEST_LIBRARIES twinblk_simulation)

foreach(subject cpu memory trace)
  add_executable(cache_${subject}_benchmark ${subject}_benchmark_main.cc)
  target_link_libraries(cache_${subject}_benchmark PRIVATE twinblk_cache)
  if(NOT TWINBLK_SANITIZED)
    target_link_libraries(cache_${subject}_benchmark PRIVATE PkgConfig::jemalloc)
  endif()
endforeach()

add_executable(cache_trace_benchmark_arc EXCLUDE_FROM_ALL
  trace_benchmark_main.cc access_tracker.cc cache_index.cc cache_set.cc ghost_lists.cc)
target_compile_definitions(cache_trace_benchmark_arc PRIVATE TWINBLK_CACHE_USE_ARC)
target_link_libraries(cache_trace_benchmark_arc PRIVATE twinblk_backend absl::function_ref)
