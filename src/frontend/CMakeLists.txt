add_component(frontend LIBRARIES twinblk_io TEST_LIBRARIES twinblk_simulation PkgConfig::nbd)
