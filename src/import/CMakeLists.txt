epochfs_add_library(import epochfs_admin absl::cleanup absl::flat_hash_map absl::strings)
