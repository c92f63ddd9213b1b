epochfs_add_library(disk_cache epochfs_runtime absl::btree)
target_link_libraries(epochfs_disk_cache PRIVATE epochfs_storage absl::flat_hash_set)
