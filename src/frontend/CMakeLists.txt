add_component(frontend LIBRARIES twinblk_io)
