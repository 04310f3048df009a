add_component(fleet_client LIBRARIES twinblk_faults twinblk_daemon nlohmann_json::nlohmann_json)

add_executable(fleet_client fleet_client_main.cc)
target_link_libraries(fleet_client PRIVATE twinblk_fleet_client CLI11::CLI11)
