epochfs_add_library(storage epochfs_runtime absl::cleanup PkgConfig::xxhash RocksDB::rocksdb-shared)
