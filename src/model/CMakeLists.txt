epochfs_add_library(model epochfs_base epochfs_proto absl::btree absl::flat_hash_map
                    absl::function_ref absl::inlined_vector PkgConfig::xxhash)
target_link_libraries(epochfs_model PRIVATE OpenSSL::Crypto)
