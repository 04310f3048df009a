add_component(storage LIBRARIES twinblk_io twinblk_proto)
