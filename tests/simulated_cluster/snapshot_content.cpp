#include "simulated_cluster/snapshot_content.h"

#include <algorithm>

#include "model/limits.h"
#include "proto/message.pb.h"

namespace epochfs {
namespace {

class SnapshotReader {
 public:
  SnapshotReader(SimulatedCluster& cluster, TestClient& client, uint64_t number)
      : cluster_(cluster), client_(client), number_(number) {}

  Result<SnapshotContent> read_objects() {
    SnapshotContent objects;
    std::map<InodeId, std::multiset<InodeId>> parent_ids = {{kRootInodeId, {kRootInodeId}}};
    for (std::deque<InodeId> unread_ids = {kRootInodeId}; !unread_ids.empty();
         unread_ids.pop_front()) {
      proto::Object& object = objects[unread_ids.front()];
      ASSIGN_OR_RETURN(object, read_object(unread_ids.front()));
      ASSIGN_OR_RETURN(*object.mutable_inline_data(), read_content(object));
      for (const proto::Entry& entry : object.entries()) {
        if (!parent_ids.contains(entry.child_id())) {
          unread_ids.push_back(entry.child_id());
        }
        parent_ids[entry.child_id()].insert(object.inode_id());
      }
    }
    for (const auto& [inode_id, object] : objects) {
      if (!std::ranges::equal(object.access().parent_ids(), parent_ids.at(inode_id))) {
        return make_error(std::errc::io_error, "the parents of inode_id={} differ from its entries",
                          inode_id);
      }
    }
    return objects;
  }

 private:
  Result<proto::Message> send_request(ShardId shard_id, const proto::Message& request) {
    const auto reply = std::make_shared<std::optional<Result<proto::Message>>>();
    client_.get_client().send_request(shard_id, request,
                                      [reply](auto result) { *reply = std::move(result); });
    std::ignore =
        cluster_.get_world().run_until([&] { return reply->has_value(); }, std::chrono::minutes(2));
    return reply->value_or(
        make_error(std::errc::timed_out, "shard_id={} does not answer", shard_id));
  }

  Result<proto::Object> read_object(InodeId inode_id) {
    proto::Message request;
    request.mutable_snapshot_read_request()->set_number(number_);
    proto::ObjectRead& read = *request.mutable_snapshot_read_request()->add_objects();
    read.set_inode_id(inode_id);
    proto::Object object;
    do {
      ASSIGN_OR_RETURN(const proto::Message reply, send_request(get_shard_id(inode_id), request));
      const proto::Object& part = reply.snapshot_read_reply().objects(0);
      if (read.first_position() == 0) {
        object = part;
      } else {
        object.mutable_entries()->MergeFrom(part.entries());
      }
      read.set_first_position(reply.snapshot_read_reply().next_position());
    } while (read.first_position() != 0);
    if (std::cmp_not_equal(object.status().entry_count(), object.entries_size())) {
      return make_error(std::errc::io_error, "inode_id={} has entry_count={} and {} entries",
                        inode_id, object.status().entry_count(), object.entries_size());
    }
    return object;
  }

  Result<std::string> read_content(const proto::Object& file) {
    std::string content = file.inline_data();
    content.resize(file.status().size_bytes());
    if (content.size() <= kMaxInlineDataBytes) {
      return content;
    }
    const SessionId session_id = client_.get_status().session_id;
    proto::Message message;
    proto::ShardRequest& request = *message.mutable_shard_request();
    request.set_session_id(session_id);
    request.set_shard_id(get_shard_id(file.inode_id()));
    request.mutable_read_blocks()->set_snapshot_number(number_);
    proto::BlockRange& range = *request.mutable_read_blocks()->add_ranges();
    range.set_inode_id(file.inode_id());
    range.set_block_count(32);
    for (; range.first_block_index() * kBlockBytes < content.size();
         range.set_first_block_index(range.first_block_index() + range.block_count())) {
      ASSIGN_OR_RETURN(const proto::Message reply, send_request(get_shard_id(session_id), message));
      for (const proto::Block& block : reply.shard_reply().read_blocks().blocks()) {
        content.replace(block.block_index() * kBlockBytes, block.data().size(), block.data());
      }
    }
    return content;
  }

  SimulatedCluster& cluster_;
  TestClient& client_;
  uint64_t number_;
};

}  // namespace

Result<SnapshotContent> read_snapshot_content(SimulatedCluster& cluster, TestClient& client,
                                              uint64_t number) {
  RETURN_IF_ERROR(client.get_attributes("/"));
  return SnapshotReader(cluster, client, number).read_objects();
}

}  // namespace epochfs
