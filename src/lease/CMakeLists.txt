epochfs_add_library(lease epochfs_model absl::function_ref absl::inlined_vector )
