add_component(bench LIBRARIES twinblk_base PkgConfig::nbd nlohmann_json::nlohmann_json
  Threads::Threads)
