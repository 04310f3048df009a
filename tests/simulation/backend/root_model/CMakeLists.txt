add_component(root_model LIBRARIES twinblk_base absl::flat_hash_set)
