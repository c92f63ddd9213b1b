epochfs_add_library(simulated_cluster epochfs_client epochfs_edge epochfs_server
                    epochfs_test_support)
