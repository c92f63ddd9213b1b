epochfs_add_library(storage epochfs_runtime absl::btree absl::cleanup PkgConfig::liblz4 PkgConfig::xxhash
                    RocksDB::rocksdb-shared)
