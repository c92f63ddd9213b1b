epochfs_add_library(test_support epochfs_storage CLI11::CLI11)
