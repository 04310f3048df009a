add_component(floor LIBRARIES twinblk_io)
