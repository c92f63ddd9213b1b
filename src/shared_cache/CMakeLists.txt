epochfs_add_library(shared_cache epochfs_disk_cache epochfs_runtime absl::flat_hash_map)
target_link_libraries(epochfs_shared_cache PRIVATE OpenSSL::Crypto PkgConfig::xxhash)
