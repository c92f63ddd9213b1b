epochfs_add_library(delta epochfs_model epochfs_shared_cache absl::inlined_vector)
target_link_libraries(epochfs_delta PRIVATE OpenSSL::Crypto)
