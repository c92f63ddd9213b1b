#include "fuse/transport/node_id_table.h"

#include <linux/fuse.h>

#include <cstddef>
#include <cstring>

namespace epochfs::fuse {
namespace {

// A shard's own ids ascend from the start of its range, and placeholders descend from the end.
constexpr uint64_t kFirstReplacementNumber = uint64_t{1} << 47U;

uint64_t translate_id(const absl::flat_hash_map<uint64_t, uint64_t>& ids, uint64_t id) {
  const auto entry = ids.find(id);
  return entry == ids.end() ? id : entry->second;
}

}  // namespace

uint64_t NodeIdTable::get_node_id(InodeId inode_id) const {
  if (revocation_count_ == 0) {
    return inode_id;
  }
  const MutexLock lock(mutex_);
  return translate_id(node_ids_, inode_id);
}

InodeId NodeIdTable::get_inode_id(uint64_t node_id) const {
  if (revocation_count_ == 0) {
    return node_id;
  }
  const MutexLock lock(mutex_);
  return translate_id(inode_ids_, node_id);
}

void NodeIdTable::revoke_node_id(InodeId inode_id) {
  const MutexLock lock(mutex_);
  const uint64_t node_id =
      make_id(get_shard_id(inode_id), kFirstReplacementNumber + revocation_count_++);
  node_ids_[inode_id] = node_id;
  inode_ids_[node_id] = inode_id;
}

std::optional<InodeId> NodeIdTable::translate_request(char* request) const {
  uint32_t opcode = 0;
  std::memcpy(&opcode, request + offsetof(fuse_in_header, opcode), sizeof(opcode));
  if (opcode == FUSE_FORGET) {
    return 0;
  }
  bool has_revoked_id = false;
  const auto translate_field = [&](char* field) {
    uint64_t node_id = 0;
    std::memcpy(&node_id, field, sizeof(node_id));
    has_revoked_id |= is_revoked(node_id);
    const InodeId inode_id = get_inode_id(node_id);
    std::memcpy(field, &inode_id, sizeof(inode_id));
    return inode_id;
  };
  // The arguments of these start with a second node id.
  if (opcode == FUSE_RENAME || opcode == FUSE_RENAME2 || opcode == FUSE_LINK) {
    translate_field(request + sizeof(fuse_in_header));
  }
  const InodeId inode_id = translate_field(request + offsetof(fuse_in_header, nodeid));
  const bool is_close = opcode == FUSE_FLUSH || opcode == FUSE_RELEASE || opcode == FUSE_RELEASEDIR;
  return has_revoked_id && !is_close ? std::nullopt : std::optional(inode_id);
}

}  // namespace epochfs::fuse
