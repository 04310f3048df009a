add_component(host LIBRARIES twinblk_frontend)
