epochfs_add_library(raft epochfs_model epochfs_storage spdlog::spdlog)
