epochfs_add_library(server epochfs_lease epochfs_model epochfs_raft epochfs_runtime epochfs_storage
                    epochfs_shared_cache absl::flat_hash_set Boost::headers)
