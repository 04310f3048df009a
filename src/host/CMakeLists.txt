add_component(host
  LIBRARIES twinblk_backend twinblk_cache twinblk_frontend twinblk_mirror
  TEST_LIBRARIES twinblk_simulation)
