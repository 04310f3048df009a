add_component(base LIBRARIES
  absl::btree absl::flat_hash_map absl::flat_hash_set absl::inlined_vector absl::strings
  Boost::headers fmt::fmt spdlog::spdlog PkgConfig::isal PkgConfig::xxhash Threads::Threads)
set_source_files_properties(cluster_version.cc PROPERTIES
  COMPILE_DEFINITIONS TWINBLK_VERSION="${PROJECT_VERSION}" SKIP_PRECOMPILE_HEADERS ON)
