add_component(rpc LIBRARIES twinblk_io twinblk_proto)
