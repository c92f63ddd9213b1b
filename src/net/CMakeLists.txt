epochfs_add_library(net epochfs_runtime absl::function_ref)
target_link_libraries(epochfs_net PRIVATE absl::cleanup absl::flat_hash_map absl::strings
                      Boost::headers OpenSSL::SSL PkgConfig::xxhash)
