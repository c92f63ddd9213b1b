epochfs_add_library(fuse epochfs_client epochfs_config epochfs_monitor epochfs_net epochfs_system
                    absl::flat_hash_set absl::strings nlohmann_json::nlohmann_json PkgConfig::fuse3)
