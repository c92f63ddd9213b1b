epochfs_add_library(local_cluster epochfs_client epochfs_config epochfs_net epochfs_system
                    absl::cleanup)
