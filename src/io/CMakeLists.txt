add_component(io LIBRARIES twinblk_base)
