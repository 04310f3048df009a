add_component(http LIBRARIES twinblk_base PkgConfig::curl TEST_LIBRARIES twinblk_io)
