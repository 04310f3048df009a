add_component(mapping LIBRARIES twinblk_cluster PkgConfig::fuse PkgConfig::nbd)
