add_component(stripe_fakes LIBRARIES twinblk_stripe)
target_include_directories(twinblk_stripe_fakes PUBLIC ${CMAKE_SOURCE_DIR}/tests)
