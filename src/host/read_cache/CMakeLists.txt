add_component(cache LIBRARIES twinblk_stripe absl::function_ref TEST_LIBRARIES twinblk_simulation twinblk_targets)

foreach(subject cpu trace)
  add_executable(cache_${subject}_benchmark ${subject}_benchmark_main.cc)
  target_link_libraries(cache_${subject}_benchmark PRIVATE twinblk_cache)
  if(NOT TWINBLK_SANITIZED)
    target_link_libraries(cache_${subject}_benchmark PRIVATE PkgConfig::jemalloc)
  endif()
endforeach()
