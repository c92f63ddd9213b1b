epochfs_add_library(server epochfs_delta epochfs_lease epochfs_model epochfs_raft epochfs_runtime epochfs_storage
                    absl::flat_hash_set Boost::headers)
