add_component(rate_simulation WITHOUT_DISCOVERY
  LIBRARIES twinblk_simulated_cluster twinblk_stripe_simulation GTest::gtest
  TEST_LIBRARIES twinblk_targets)
if(NOT TWINBLK_SANITIZED)
  target_link_libraries(rate_simulation_test PRIVATE PkgConfig::jemalloc)
endif()
configure_file(add_rate_tests.cmake.in add_rate_tests.cmake @ONLY)
set_property(DIRECTORY APPEND PROPERTY
  TEST_INCLUDE_FILES ${CMAKE_CURRENT_BINARY_DIR}/add_rate_tests.cmake)
add_test(NAME rate_checker_test COMMAND /usr/bin/python3 -B -m pytest -p no:cacheprovider
  ${CMAKE_CURRENT_SOURCE_DIR}/test_rate_tests.py)
