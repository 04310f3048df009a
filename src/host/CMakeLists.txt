add_component(host
  LIBRARIES twinblk_stripe twinblk_cache twinblk_frontend twinblk_layers twinblk_mirror
  TEST_LIBRARIES twinblk_simulation)

add_executable(host_memory_benchmark memory_benchmark_main.cc)
target_link_libraries(host_memory_benchmark PRIVATE twinblk_host)
if(NOT TWINBLK_SANITIZED)
  target_link_libraries(host_memory_benchmark PRIVATE PkgConfig::jemalloc)
endif()
