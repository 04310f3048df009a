add_component(stripe LIBRARIES twinblk_qos twinblk_rpc PkgConfig::isal)
