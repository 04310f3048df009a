add_component(targets LIBRARIES twinblk_base GTest::gtest)
target_include_directories(twinblk_targets PUBLIC ${CMAKE_SOURCE_DIR}/tests)
