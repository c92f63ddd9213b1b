epochfs_add_library(fuse epochfs_client epochfs_net epochfs_system absl::flat_hash_set absl::strings
                    PkgConfig::fuse3 PkgConfig::liburing)
