epochfs_add_library(system epochfs_base absl::strings)
