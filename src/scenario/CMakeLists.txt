epochfs_add_library(scenario epochfs_admin epochfs_local_cluster epochfs_mount epochfs_net
                    nlohmann_json::nlohmann_json)
target_link_libraries(epochfs_scenario PRIVATE Boost::headers)
