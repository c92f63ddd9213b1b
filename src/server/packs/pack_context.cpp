#include "server/packs/pack_context.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/probe.h"
#include "model/cluster_map.h"

namespace epochfs::server {
namespace {

constexpr uint32_t kPackFormatVersion = 4;
constexpr int kMinCopyCount = 3;

uint32_t get_slot_offset(const proto::PackRecord& pack, int slot_index) {
  return std::reduce(pack.stored_bytes().begin(), pack.stored_bytes().begin() + slot_index);
}

}  // namespace

bool PackContext::may_create_packs() const {
  return options.packs.is_enabled &&
         has_format_version(shard.get_cluster_map(), kPackFormatVersion);
}

bool PackContext::is_target(ServerId server_id) const {
  return contains_server(get_placement(shard.get_cluster_map(), options.shard_id).server_ids(),
                         server_id);
}

bool PackContext::is_available(ServerId server_id) const {
  return !transport.is_suspect(server_id) && contains_server(list_healthy_replicas(), server_id);
}

size_t PackContext::get_copy_count() const {
  const int count = get_placement(shard.get_cluster_map(), options.shard_id).server_ids_size();
  return std::min(count, std::max(kMinCopyCount, (count + 1) / 2));
}

std::vector<ServerId> PackContext::list_destinations() const {
  const proto::PackTotals totals = load_pack_totals(get_records()).value_or(proto::PackTotals());
  std::vector<uint64_t> server_bytes(totals.server_bytes().begin(), totals.server_bytes().end());
  server_bytes.resize(kMaxServerCount);
  for (const auto& [pack_id, pack] : unrecorded_packs) {
    for (const ServerId server_id : pack.server_ids()) {
      server_bytes[server_id] +=
          std::reduce(pack.length_bytes().begin(), pack.length_bytes().end());
    }
  }
  std::vector<ServerId> server_ids = list_healthy_replicas();
  std::erase_if(server_ids, [this](ServerId server_id) {
    return !is_target(server_id) || transport.is_suspect(server_id);
  });
  std::ranges::sort(server_ids, {}, [&](ServerId server_id) {
    return std::tuple(server_bytes[server_id], server_id != options.server_id, server_id);
  });
  return server_ids;
}

std::vector<int> PackContext::record_damage(ServerId server_id, PackId pack_id,
                                            const proto::PackReply& reply) const {
  const std::optional<proto::PackRecord> pack =
      reply.damaged_offsets().empty() ? std::nullopt : load_pack(get_records(), pack_id);
  if (!pack || !contains_server(pack->server_ids(), server_id)) {
    return {};
  }
  std::vector<int> slot_indexes = list_live_slots(*pack);
  std::erase_if(slot_indexes, [&](int slot_index) {
    return std::ranges::count(reply.damaged_offsets(), get_slot_offset(*pack, slot_index)) == 0;
  });
  const std::string key = encode_pack_index_key(PackIndex::kDamagedCopy, {server_id, pack_id});
  if (!slot_indexes.empty() && !get_records().get_value(key)) {
    PROBE("packs.damage_found");
    spdlog::error("shard_id={}: pack_id={:x} has {} damaged blocks on server_id={}",
                  options.shard_id, pack_id, slot_indexes.size(), server_id);
    get_records().put_record(key, {});
  }
  return slot_indexes;
}

proto::PackRequest make_pack_request(proto::PackOperation operation, const proto::PackRecord& pack,
                                     std::span<const int> slot_indexes) {
  proto::PackRequest request;
  request.set_operation(operation);
  request.set_pack_id(pack.pack_id());
  for (const int slot_index : slot_indexes) {
    proto::PackRange& range = *request.add_ranges();
    range.set_offset(get_slot_offset(pack, slot_index));
    range.set_size_bytes(pack.stored_bytes(slot_index));
    range.set_checksum(pack.checksums(slot_index));
  }
  return request;
}

Task make_countdown(size_t call_count, Task on_done) {
  return [state = std::make_shared<std::pair<size_t, Task>>(call_count, std::move(on_done))] {
    if (--state->first == 0) {
      std::exchange(state->second, nullptr)();
    }
  };
}

}  // namespace epochfs::server
