epochfs_add_library(client epochfs_disk_cache epochfs_model epochfs_runtime absl::inlined_vector
                    absl::flat_hash_set epochfs_delta Boost::headers)
