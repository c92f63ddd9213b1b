#include "server/packs/pack_collector.h"

#include "base/probe.h"
#include "base/serialization.h"
#include "model/cluster_map.h"

namespace epochfs::server {
namespace {

constexpr size_t kMaxRequestCount = 8;  // For each server.

// Adjacent free slots form one range, because a file system frees only whole blocks.
proto::PackRequest make_release_request(const storage::KeyValueReader& records, PackId pack_id) {
  const std::optional<proto::PackRecord> pack = load_pack(records, pack_id);
  proto::PackRequest request;
  request.set_operation(pack ? proto::PACK_OPERATION_PUNCH : proto::PACK_OPERATION_DELETE);
  request.set_pack_id(pack_id);
  uint32_t offset = 0;
  for (int index = 0; pack && index < pack->stored_bytes_size(); ++index) {
    if (!is_slot_live(*pack, index)) {
      if (index == 0 || is_slot_live(*pack, index - 1)) {
        request.add_ranges()->set_offset(offset);
      }
      proto::PackRange& range = *request.mutable_ranges()->rbegin();
      range.set_size_bytes(range.size_bytes() + pack->stored_bytes(index));
    }
    offset += pack->stored_bytes(index);
  }
  return request;
}

}  // namespace

void PackCollector::start_due_work() {
  for (const ServerId server_id :
       list_indexed_servers(context_.get_records(), PackIndex::kReleasedCopy)) {
    collect_from_server(server_id);
  }
}

void PackCollector::collect_from_server(ServerId server_id) {
  storage::RecordStore& records = context_.get_records();
  const std::vector<PackId> pack_ids =
      list_indexed_packs(records, PackIndex::kReleasedCopy, server_id, kMaxRequestCount);
  const auto erase_marker = [&records, server_id](PackId pack_id) {
    records.erase_record(encode_pack_index_key(PackIndex::kReleasedCopy, {server_id, pack_id}));
  };
  if (!is_hosted_on(get_placement(context_.shard.get_cluster_map(), context_.options.shard_id),
                    server_id)) {
    std::ranges::for_each(pack_ids, erase_marker);
    return;
  }
  if (pack_ids.empty() || !context_.is_available(server_id) ||
      !busy_server_ids_.insert(server_id).second) {
    return;
  }
  const auto has_failed = std::make_shared<bool>(false);
  const Task count_down = make_countdown(pack_ids.size(), [this, server_id, has_failed] {
    busy_server_ids_.erase(server_id);
    if (!*has_failed) {
      collect_from_server(server_id);
    }
  });
  for (const PackId pack_id : pack_ids) {
    const proto::PackRequest request = make_release_request(records, pack_id);
    const auto on_reply = [=, &records](const Result<proto::PackReply>& reply) {
      *has_failed = *has_failed || !reply;
      // Further slots may have become free meanwhile.
      if (reply &&
          serialize_message(request) == serialize_message(make_release_request(records, pack_id))) {
        PROBE("packs.slots_freed");
        erase_marker(pack_id);
      }
      count_down();
    };
    context_.shard.run_after_commit([this, server_id, request, on_reply] {
      context_.transport.send_request(server_id, request, on_reply);
    });
  }
}

}  // namespace epochfs::server
