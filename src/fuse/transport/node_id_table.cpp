#include "fuse/transport/node_id_table.h"

#include <linux/fuse.h>

#include <cerrno>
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

bool has_file_handle(uint32_t opcode, const char* request) {
  const auto has_flag = [&](uint32_t flag) {
    uint32_t flags = 0;
    std::memcpy(&flags, request + sizeof(fuse_in_header), sizeof(flags));
    return (flags & flag) != 0;
  };
  switch (opcode) {
    case FUSE_GETATTR:
      return has_flag(FUSE_GETATTR_FH);
    case FUSE_SETATTR:
      return has_flag(FATTR_FH);
    case FUSE_GETXATTR:
    case FUSE_LINK:
    case FUSE_LISTXATTR:
    case FUSE_OPEN:
    case FUSE_REMOVEXATTR:
    case FUSE_SETXATTR:
    case FUSE_STATFS:
      return false;
    default:
      return true;
  }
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

void NodeIdTable::revoke_node_id(InodeId inode_id, RevocationError error) {
  const MutexLock lock(mutex_);
  errors_by_node_id_[translate_id(node_ids_, inode_id)] = error;
  const uint64_t node_id =
      make_id(get_shard_id(inode_id), kFirstReplacementNumber + revocation_count_++);
  node_ids_[inode_id] = node_id;
  inode_ids_[node_id] = inode_id;
}

Result<InodeId> NodeIdTable::translate_request(char* request) const {
  uint32_t opcode = 0;
  std::memcpy(&opcode, request + offsetof(fuse_in_header, opcode), sizeof(opcode));
  if (opcode == FUSE_FORGET) {
    return 0;
  }
  uint64_t revoked_id = 0;
  const auto translate_field = [&](char* field) {
    uint64_t node_id = 0;
    std::memcpy(&node_id, field, sizeof(node_id));
    revoked_id = is_revoked(node_id) ? node_id : revoked_id;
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
  if (revoked_id == 0 || is_close) {
    return inode_id;
  }
  const MutexLock lock(mutex_);
  const RevocationError error = errors_by_node_id_.at(revoked_id);
  const bool restarts_call =
      error == RevocationError::kStale ||
      (error == RevocationError::kStaleWithoutHandle && !has_file_handle(opcode, request));
  return make_error(restarts_call ? std::errc{ESTALE} : std::errc::io_error,
                    "node_id={} is revoked", revoked_id);
}

}  // namespace epochfs::fuse
