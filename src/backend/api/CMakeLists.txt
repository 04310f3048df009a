add_component(stripe LIBRARIES twinblk_crypto twinblk_qos twinblk_rpc PkgConfig::isal)
