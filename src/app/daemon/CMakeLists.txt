add_component(daemon LIBRARIES
  twinblk_admin twinblk_etcd twinblk_host twinblk_log twinblk_manager twinblk_metrics
  twinblk_stripe_backend twinblk_stripe_node OpenSSL::Crypto PkgConfig::toml
  twinblk_http nlohmann_json::nlohmann_json)
