epochfs_add_test(config epochfs_config)
target_compile_definitions(config_test
  PRIVATE EXAMPLE_CONFIG_PATH="${PROJECT_SOURCE_DIR}/docs/cluster.example.toml")
