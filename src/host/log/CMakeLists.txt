add_component(log LIBRARIES twinblk_io TEST_LIBRARIES twinblk_simulation twinblk_targets)

add_executable(log_benchmark log_benchmark_main.cc)
target_link_libraries(log_benchmark PRIVATE twinblk_log)

add_executable(append_benchmark append_benchmark_main.cc)
target_link_libraries(append_benchmark PRIVATE twinblk_log PkgConfig::jemalloc)

# Only Clang provides libFuzzer. Other builds compile the entry point so that it stays valid.
add_library(log_fuzzer_entry OBJECT testing/replay_fuzzer_main.cc)
target_link_libraries(log_fuzzer_entry PUBLIC twinblk_log twinblk_simulation)
