epochfs_add_library(config epochfs_base epochfs_model PkgConfig::xxhash tomlplusplus::tomlplusplus)
