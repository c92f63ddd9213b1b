file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(epochfs ${sources})
target_compile_definitions(epochfs PRIVATE EPOCHFS_VERSION="${PROJECT_VERSION}")
target_link_libraries(epochfs PRIVATE
  epochfs_admin epochfs_config epochfs_edge epochfs_import epochfs_local_cluster epochfs_monitor epochfs_mount
  epochfs_net epochfs_scenario epochfs_server epochfs_storage
  absl::cleanup CLI11::CLI11 nlohmann_json::nlohmann_json PkgConfig::systemd)
# The sanitizers bring their own allocator.
if(NOT EPOCHFS_SANITIZERS)
  target_link_libraries(epochfs PRIVATE PkgConfig::jemalloc)
endif()
