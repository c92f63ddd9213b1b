epochfs_add_library(admin epochfs_client epochfs_config epochfs_net epochfs_storage absl::strings
                    nlohmann_json::nlohmann_json)
