epochfs_add_library(monitor epochfs_base)
target_link_libraries(epochfs_monitor PRIVATE epochfs_net absl::strings Boost::headers
                      nlohmann_json::nlohmann_json PkgConfig::prometheus)
