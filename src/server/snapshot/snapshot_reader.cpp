#include "server/snapshot/snapshot_reader.h"

#include <algorithm>
#include <utility>

#include "server/participant/file_data.h"
#include "server/participant/shard_object_store.h"
#include "server/slice_limits.h"

namespace epochfs::server {
namespace {

Result<void> read_record(SnapshotView& view, InodeId inode_id, proto::Object& record) {
  if (!ShardObjectStore(view).read_inode(inode_id, record)) {
    return make_error(std::errc::no_such_file_or_directory, "the snapshot lacks inode_id={}",
                      inode_id);
  }
  record.set_inode_id(inode_id);
  return {};
}

// Returns the position at which the entries continue, or 0.
uint64_t read_entries(SnapshotView& view, uint64_t first_position, uint64_t count_limit,
                      proto::Object& directory) {
  uint64_t last_position = 0;
  uint64_t next_position = 0;
  ShardObjectStore(view).visit_entries(
      {{directory.inode_id(), first_position}, {directory.inode_id() + 1, 0}},
      [&](const EntryRecord& entry) {
        if (std::exchange(last_position, entry.key.position) != entry.key.position &&
            std::cmp_greater_equal(directory.entries_size(), count_limit)) {
          next_position = entry.key.position;
          return false;
        }
        entry.write_message(*directory.add_entries());
        return true;
      });
  return next_position;
}

void read_named_entry(SnapshotView& view, const std::string& name, proto::Object& directory) {
  if (const auto child = ShardObjectStore(view).find_entry(directory.inode_id(), name);
      child.inode_id != 0) {
    EntryRecord{{}, name, child.inode_id, child.type}.write_message(*directory.add_entries());
  }
}

}  // namespace

Result<proto::SnapshotReadReply> read_snapshot_objects(const SnapshotState& state,
                                                       const proto::SnapshotReadRequest& request,
                                                       uint64_t record_limit) {
  ASSIGN_OR_RETURN(SnapshotView view, state.open_view(request.number()));
  proto::SnapshotReadReply reply;
  uint64_t record_count = 0;
  for (const proto::ObjectRead& read : request.objects()) {
    proto::Object& object = *reply.add_objects();
    RETURN_IF_ERROR(read_record(view, read.inode_id(), object));
    const uint64_t record_bytes = object.ByteSizeLong();
    if (request.has_entry_name()) {
      read_named_entry(view, request.entry_name(), object);
    } else if (object.access().type() == proto::FILE_TYPE_DIRECTORY) {
      reply.set_next_position(
          read_entries(view, read.first_position(), record_limit - record_count, object));
    }
    record_count += 1 + object.entries_size() + (record_bytes / kSliceBytesPerRecord);
    if (record_count >= record_limit) {
      break;
    }
  }
  return reply;
}

Result<proto::ReadBlocksReply> read_snapshot_blocks(const SnapshotState& state,
                                                    const proto::ReadBlocksRequest& request) {
  ASSIGN_OR_RETURN(SnapshotView view, state.open_view(request.snapshot_number()));
  const ShardBlockStore blocks(view);
  proto::ReadBlocksReply reply;
  proto::Object record;
  uint64_t total_bytes = 0;
  for (const proto::BlockRange& range : request.ranges()) {
    RETURN_IF_ERROR(read_record(view, range.inode_id(), record));
    RETURN_IF_ERROR((request.omits_data() ? read_block_lengths : read_file_blocks)(
        blocks, record, range, reply, total_bytes));
  }
  return reply;
}

}  // namespace epochfs::server
