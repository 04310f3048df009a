add_component(backend LIBRARIES twinblk_io)
