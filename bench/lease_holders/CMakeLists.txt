add_executable(lease_holders main.cpp)
target_link_libraries(lease_holders PRIVATE epochfs_client epochfs_config epochfs_net CLI11::CLI11)
