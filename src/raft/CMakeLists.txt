epochfs_add_library(raft epochfs_model epochfs_runtime absl::inlined_vector spdlog::spdlog)
