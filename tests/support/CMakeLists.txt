epochfs_add_library(test_support epochfs_runtime CLI11::CLI11)
