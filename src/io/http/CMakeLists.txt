add_component(http LIBRARIES twinblk_base PkgConfig::curl)
