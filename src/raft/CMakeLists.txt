epochfs_add_library(raft epochfs_model epochfs_runtime spdlog::spdlog)
