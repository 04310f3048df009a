add_component(cluster_simulation LIBRARIES twinblk_simulated_cluster TEST_LIBRARIES twinblk_targets)
if(NOT TWINBLK_SANITIZED)
  target_link_libraries(cluster_simulation_test PRIVATE PkgConfig::jemalloc)
endif()
set_property(DIRECTORY APPEND PROPERTY
  TEST_INCLUDE_FILES ${CMAKE_CURRENT_SOURCE_DIR}/test_costs.cmake)
