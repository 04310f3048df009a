add_component(faulty_disk LIBRARIES twinblk_base)

add_executable(faulty_disk faulty_disk_main.cc)
target_link_libraries(faulty_disk PRIVATE twinblk_faulty_disk PkgConfig::fuse)
