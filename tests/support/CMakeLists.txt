add_component(simulated_cluster LIBRARIES
  twinblk_history twinblk_host twinblk_manager twinblk_simulation
  twinblk_stripe_backend twinblk_stripe_node
  TEST_LIBRARIES twinblk_targets)

add_executable(twinblk_simulate simulate_main.cc)
target_link_libraries(twinblk_simulate PRIVATE twinblk_simulated_cluster CLI11::CLI11)
if(NOT TWINBLK_SANITIZED)
  target_link_libraries(twinblk_simulate PRIVATE PkgConfig::jemalloc)
endif()
