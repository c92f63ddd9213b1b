add_executable(delay_link main.cpp)
target_link_libraries(delay_link PRIVATE epochfs_base CLI11::CLI11)
