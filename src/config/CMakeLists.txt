epochfs_add_library(config epochfs_base epochfs_proto PkgConfig::xxhash tomlplusplus::tomlplusplus)
