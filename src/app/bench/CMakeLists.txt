add_component(bench LIBRARIES twinblk_frontend PkgConfig::nbd nlohmann_json::nlohmann_json
  Threads::Threads)
