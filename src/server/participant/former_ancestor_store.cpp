#include "server/participant/former_ancestor_store.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "base/serialization.h"
#include "base/units.h"
#include "server/participant/record_format.h"
#include "shared_cache/cache_key.h"

namespace epochfs::server {
namespace {

// Suffices for dozens of closed directories without large ACLs.
constexpr uint64_t kMaxNewBytesOnFullDisk = 2 * kKiB;
// Of all orphans of the shard. It is far below the smallest ballast.
constexpr uint64_t kMaxTotalBytesOnFullDisk = 256 * kKiB;

// The first field of a key.
enum RecordKind : uint8_t { kOrphanRecord, kCountRecord, kNodeRecord };

struct Node {
  std::string next_id;  // Empty for the highest directory.
  proto::Access access;
  uint64_t size_bytes = 0;  // Of the record's value.
};

std::string encode_orphan_key(InodeId orphan_id) {
  return encode_record_key(RecordPrefix::kFormerAncestor, {kOrphanRecord, orphan_id});
}

std::string encode_node_key(RecordKind kind, const std::string& node_id) {
  return encode_record_key(RecordPrefix::kFormerAncestor, {kind}) + node_id;
}

Node read_node(const storage::RecordStore& records, const std::string& node_id) {
  const std::string value = records.get_value(encode_node_key(kNodeRecord, node_id)).value_or("");
  const uint64_t id_bytes = require_well_formed(decode_record_field(value, 0));
  Node node{.next_id = value.substr(kRecordFieldBytes, id_bytes), .size_bytes = value.size()};
  CHECK(node.access.ParseFromString(value.substr(kRecordFieldBytes + id_bytes)));
  return node;
}

// The ids and values of the nodes, from the top down.
using EncodedChain = std::vector<std::pair<std::string, std::string>>;

EncodedChain encode_chain(const proto::Access& orphan) {
  EncodedChain nodes;
  std::string chain_id;
  for (int index = orphan.former_ancestors_size() - 1; index >= 0; --index) {
    std::string value = encode_record_fields({chain_id.size()})
                            .append(chain_id)
                            .append(serialize_message(orphan.former_ancestors(index)));
    chain_id = shared_cache::compute_key(value);
    nodes.emplace_back(chain_id, std::move(value));
  }
  return nodes;
}

EncodedChain encode_closed_chain() {
  proto::Access orphan;
  proto::Access& directory = *orphan.add_former_ancestors();
  directory.set_type(proto::FILE_TYPE_DIRECTORY);
  directory.set_user_id(UINT32_MAX);  // Not a valid user.
  return encode_chain(orphan);
}

uint64_t count_new_bytes(const storage::RecordStore& records, const EncodedChain& nodes) {
  uint64_t size_bytes = 0;
  for (const auto& [node_id, value] : nodes) {
    size_bytes += records.get_value(encode_node_key(kCountRecord, node_id)) ? 0 : value.size();
  }
  return size_bytes;
}

}  // namespace

void FormerAncestorStore::take_ancestors(InodeId orphan_id, proto::Access& access,
                                         bool is_disk_full) {
  EncodedChain nodes = encode_chain(access);
  access.clear_former_ancestors();
  if (!is_disk_full) {
    full_disk_bytes_ = 0;
  } else if (const uint64_t new_bytes = count_new_bytes(records_, nodes);
             new_bytes > kMaxNewBytesOnFullDisk ||
             full_disk_bytes_ + new_bytes > kMaxTotalBytesOnFullDisk) {
    PROBE("participant.former_ancestors_dropped");
    nodes = encode_closed_chain();
  } else {
    full_disk_bytes_ += new_bytes;
  }
  if (nodes.empty() || nodes.back().first == get_chain_id(orphan_id)) {
    return;
  }
  erase_ancestors(orphan_id);
  records_.put_record(encode_orphan_key(orphan_id), nodes.back().first);
  for (; !nodes.empty() && add_references(nodes.back().first, 1) == 0; nodes.pop_back()) {
    records_.put_record(encode_node_key(kNodeRecord, nodes.back().first),
                        std::move(nodes.back().second));
  }
}

void FormerAncestorStore::erase_ancestors(InodeId orphan_id) {
  std::string node_id = get_chain_id(orphan_id);
  if (node_id.empty()) {
    return;
  }
  records_.erase_record(encode_orphan_key(orphan_id));
  while (!node_id.empty() && add_references(node_id, -1) == 1) {
    Node node = read_node(records_, node_id);
    records_.erase_record(encode_node_key(kNodeRecord, node_id));
    full_disk_bytes_ -= std::min(full_disk_bytes_, node.size_bytes);
    node_id = std::move(node.next_id);
  }
}

std::string FormerAncestorStore::get_chain_id(InodeId orphan_id) const {
  return records_.get_value(encode_orphan_key(orphan_id)).value_or("");
}

void FormerAncestorStore::visit_chain(std::string chain_id,
                                      absl::FunctionRef<void(const proto::Access&)> visitor) const {
  while (!chain_id.empty()) {
    Node node = read_node(records_, chain_id);
    visitor(node.access);
    chain_id = std::move(node.next_id);
  }
}

uint64_t FormerAncestorStore::add_references(const std::string& node_id, int64_t count) {
  const std::string key = encode_node_key(kCountRecord, node_id);
  const std::optional<std::string> value = records_.get_value(key);
  const uint64_t old_count = value ? require_well_formed(decode_record_field(*value, 0)) : 0;
  if (const uint64_t new_count = old_count + count; new_count == 0) {
    records_.erase_record(key);
  } else {
    records_.put_record(key, encode_record_fields({new_count}));
  }
  return old_count;
}

}  // namespace epochfs::server
