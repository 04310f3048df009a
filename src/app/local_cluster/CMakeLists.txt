add_component(cluster LIBRARIES twinblk_daemon nlohmann_json::nlohmann_json)
