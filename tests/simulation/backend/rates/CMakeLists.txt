add_component(rate_simulation LIBRARIES twinblk_stripe_simulation GTest::gtest
  TEST_LIBRARIES twinblk_targets)
