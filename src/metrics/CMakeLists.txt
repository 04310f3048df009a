add_component(metrics LIBRARIES twinblk_host twinblk_io PkgConfig::prometheus)
