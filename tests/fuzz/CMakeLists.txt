add_component(fuzz LIBRARIES
  twinblk_frontend twinblk_mirror twinblk_rpc twinblk_simulation
  twinblk_conversion twinblk_stripe_fakes twinblk_stripe_node twinblk_stripe_placement
  twinblk_stripe_volume twinblk_backup)

# Configure with clang and -fsanitize=fuzzer-no-link; journal/decisions/protocol-fuzzing.md has the commands.
if(CMAKE_CXX_FLAGS MATCHES "fuzzer-no-link")
  add_executable(libfuzzer libfuzzer_main.cc)
  target_link_libraries(libfuzzer PRIVATE twinblk_fuzz)
  target_link_options(libfuzzer PRIVATE -fsanitize=fuzzer)
endif()
