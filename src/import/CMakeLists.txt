epochfs_add_library(import epochfs_admin epochfs_fuse absl::cleanup absl::flat_hash_map absl::strings)
