add_component(backup LIBRARIES
  twinblk_http twinblk_io twinblk_proto nlohmann_json::nlohmann_json absl::strings absl::time
  PkgConfig::pugixml PkgConfig::zstd TEST_LIBRARIES twinblk_targets)
