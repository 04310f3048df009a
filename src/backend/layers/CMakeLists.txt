add_component(layers
  LIBRARIES twinblk_conversion twinblk_metadata twinblk_stripe_client twinblk_stripe_root
    twinblk_stripe_volume
  TEST_LIBRARIES twinblk_simulation)
