add_component(simulation LIBRARIES twinblk_io absl::any_invocable)
