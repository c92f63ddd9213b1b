// The formats within a replica's log and store. The tests of storage/, config/, fuse/ and net/
// cover the files that hold them, and the connections.

#include <gtest/gtest.h>

#include "raft/replica.h"
#include "server/participant/inode_id_allocator.h"
#include "server/participant/record_format.h"
#include "server/record_key.h"
#include "support/memory_append_log.h"
#include "support/memory_key_value_store.h"
#include "support/simulated_world.h"

namespace epochfs::server {
namespace {

constexpr uint32_t kUnknownVersion = 77;

class FormatVersionDeathTest : public testing::Test {
 protected:
  void start_replica() {
    MemoryAppendLog log(process_, log_disk_);
    raft::ReplicaOptions options;
    options.placement.add_server_ids(0);
    std::ignore = raft::make_replica(process_, log, store_, options, {});
  }

  SimulatedWorld world_{1};
  SimulatedProcess& process_ = world_.add_process({.address = "server:1"});
  MemoryLogDisk log_disk_;
  MemoryStoreDisk store_disk_;
  MemoryKeyValueStore store_{store_disk_};
};

TEST_F(FormatVersionDeathTest, RaftLogOfAnUnknownVersionIsRefused) {
  proto::RaftLogRecord record;
  record.set_format_version(kUnknownVersion);
  MemoryAppendLog(process_, log_disk_).append_record(record.SerializeAsString());

  EXPECT_DEATH(start_replica(), "Raft log has format_version=77, but this program supports only");
}

TEST_F(FormatVersionDeathTest, StoreOfAnUnknownVersionIsRefused) {
  proto::RaftStoreRecord record;
  record.set_format_version(kUnknownVersion);
  proto::WriteBatch batch;
  proto::KeyValueWrite& write = *batch.add_writes();
  write.set_key(std::string("\0raft", 5));
  write.set_value(record.SerializeAsString());
  store_.apply_batch(batch);

  EXPECT_DEATH(start_replica(),
               "Raft record has format_version=77, but this program supports only");
}

TEST_F(FormatVersionDeathTest, ObjectsOfAnUnknownVersionAreRefused) {
  const std::unique_ptr<storage::RecordStore> records = storage::make_record_store(store_, kMiB);
  records->put_record(encode_record_key(RecordPrefix::kShardState),
                      encode_record_fields({kUnknownVersion, 2}));

  EXPECT_DEATH(InodeIdAllocator(*records, 3),
               "shard_id=3 has format_version=77, but this release supports only");
}

}  // namespace
}  // namespace epochfs::server
