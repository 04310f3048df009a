add_component(cli LIBRARIES twinblk_bench twinblk_cluster twinblk_floor twinblk_mapping
  twinblk_transfer CLI11::CLI11)

add_executable(twinblk twinblk_main.cc)
target_link_libraries(twinblk PRIVATE twinblk_cli)
if(NOT TWINBLK_SANITIZED)
  target_link_libraries(twinblk PRIVATE PkgConfig::jemalloc)
endif()
