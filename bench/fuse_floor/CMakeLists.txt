add_executable(fuse_floor main.cpp memory_file_system.cpp)
target_link_libraries(fuse_floor PRIVATE epochfs_mount CLI11::CLI11)
