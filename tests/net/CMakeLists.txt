epochfs_add_test(net epochfs_net OpenSSL::SSL PkgConfig::xxhash PkgConfig::libzstd)

add_executable(transport_benchmark benchmark/transport_benchmark.cpp test_network.cpp)
target_include_directories(transport_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(transport_benchmark PRIVATE epochfs_net)
