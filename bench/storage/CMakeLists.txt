add_executable(storage_layout_bench layout_bench.cpp replica_pipeline.cpp unpaged_record_store.cpp)
target_link_libraries(storage_layout_bench PRIVATE epochfs_storage epochfs_test_support CLI11::CLI11)
if(NOT EPOCHFS_SANITIZERS)
  target_link_libraries(storage_layout_bench PRIVATE PkgConfig::jemalloc)
endif()

add_executable(storage_sync_bench sync_bench.cpp)
target_link_libraries(storage_sync_bench PRIVATE epochfs_storage epochfs_test_support CLI11::CLI11)
