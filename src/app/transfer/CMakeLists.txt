add_component(transfer LIBRARIES twinblk_backup twinblk_daemon PkgConfig::nbd)
