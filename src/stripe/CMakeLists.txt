add_component(stripe LIBRARIES twinblk_rpc PkgConfig::isal)
