add_component(cache LIBRARIES twinblk_backend)
