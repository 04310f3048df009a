add_component(history LIBRARIES twinblk_base)
target_include_directories(twinblk_history PUBLIC ${CMAKE_SOURCE_DIR}/tests)
