add_component(log LIBRARIES twinblk_io)
