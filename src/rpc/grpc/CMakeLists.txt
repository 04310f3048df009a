add_component(grpc_support LIBRARIES twinblk_grpc twinblk_io absl::synchronization)
