add_component(manager
  LIBRARIES twinblk_stripe twinblk_layers twinblk_metadata twinblk_mirror twinblk_rpc
    twinblk_stripe_placement twinblk_stripe_client twinblk_stripe_volume
  TEST_LIBRARIES twinblk_simulation twinblk_stripe_backend twinblk_stripe_node)

# g++ 12 reports a false overflow in std::string's move constructor.
set_source_files_properties(status/cluster_status.cc PROPERTIES
  COMPILE_OPTIONS "-Wno-array-bounds;-Wno-stringop-overread")
