add_component(faults LIBRARIES twinblk_history twinblk_frontend PkgConfig::nbd)

add_executable(nbd_history nbd_history_main.cc)
target_link_libraries(nbd_history PRIVATE twinblk_faults CLI11::CLI11)
