#include "server/packs/pack_inventory.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace epochfs::server {
namespace {

constexpr size_t kMaxComparedCount = 1024;

}  // namespace

void PackInventory::start_due_work() {
  for (const ServerId server_id : context_.list_healthy_replicas()) {
    list_next_packs(server_id);
  }
}

bool PackInventory::has_all_copies(ServerId server_id) const {
  const auto inventory = inventories_.find(server_id);
  const bool is_finished =
      inventory != inventories_.end() && inventory->second.next_pack_id == UINT64_MAX;
  return list_indexed_packs(context_.get_records(),
                            is_finished ? PackIndex::kMissingCopy : PackIndex::kCopy, server_id, 1)
      .empty();
}

void PackInventory::list_next_packs(ServerId server_id) {
  Inventory& inventory = inventories_[server_id];
  if (inventory.next_pack_id == UINT64_MAX || std::exchange(inventory.is_listing, true)) {
    return;
  }
  proto::PackRequest request;
  request.set_operation(proto::PACK_OPERATION_LIST);
  request.set_pack_id(inventory.next_pack_id);
  auto on_reply = [this, &inventory, server_id,
                   expected_ids = list_indexed_packs(
                       context_.get_records(), PackIndex::kCopy, server_id, kMaxComparedCount,
                       request.pack_id())](const Result<proto::PackReply>& reply) {
    inventory.is_listing = false;
    if (reply) {
      compare_packs(server_id, expected_ids, *reply);
      list_next_packs(server_id);
    }
  };
  context_.transport.send_request(server_id, std::move(request),
                                  inventory.lifetime.guard_callback(std::move(on_reply)));
}

void PackInventory::compare_packs(ServerId server_id, const std::vector<PackId>& expected_ids,
                                  const proto::PackReply& reply) {
  storage::RecordStore& records = context_.get_records();
  const PackId end_id =
      std::min(reply.end_pack_id(),
               expected_ids.size() < kMaxComparedCount ? UINT64_MAX : expected_ids.back() + 1);
  for (const PackId pack_id : expected_ids) {
    if (pack_id < end_id && !std::ranges::binary_search(reply.pack_ids(), pack_id) &&
        records.get_value(encode_pack_index_key(PackIndex::kCopy, {server_id, pack_id}))) {
      PROBE("packs.missing_copy_found");
      records.put_record(encode_pack_index_key(PackIndex::kMissingCopy, {server_id, pack_id}), {});
    }
  }
  // An extra copy of a recorded pack stays. A delayed request could delete it once it is needed.
  for (const PackId pack_id : reply.pack_ids()) {
    if (pack_id < std::min(end_id, context_.next_pack_id) &&
        !std::ranges::binary_search(expected_ids, pack_id) &&
        !context_.unrecorded_packs.contains(pack_id) && !load_pack(records, pack_id)) {
      PROBE("packs.unrecorded_file_found");
      records.put_record(encode_pack_index_key(PackIndex::kReleasedCopy, {server_id, pack_id}), {});
    }
  }
  inventories_.at(server_id).next_pack_id = end_id;
}

}  // namespace epochfs::server
