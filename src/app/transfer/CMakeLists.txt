add_component(transfer LIBRARIES twinblk_backup twinblk_daemon twinblk_metrics PkgConfig::nbd)
