add_component(bench LIBRARIES twinblk_io PkgConfig::nbd nlohmann_json::nlohmann_json
  Threads::Threads)
