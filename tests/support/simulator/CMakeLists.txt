add_component(simulation LIBRARIES twinblk_io absl::any_invocable)
target_include_directories(twinblk_simulation PUBLIC ${CMAKE_SOURCE_DIR}/tests)
