#include "model/key.h"

#include <xxhash.h>

namespace epochfs {

uint64_t get_entry_position(std::string_view name) {
  return kFirstEntryPosition + (XXH3_64bits(name.data(), name.size()) >> 2U);
}

KeyRange get_range(const proto::Lease& lease) {
  return {{lease.begin_inode_id(), lease.begin_position()},
          {lease.end_inode_id(), lease.end_position()}};
}

proto::Lease make_lease(const KeyRange& range, proto::LeaseMode mode) {
  proto::Lease lease;
  lease.set_begin_inode_id(range.begin.inode_id);
  lease.set_begin_position(range.begin.position);
  lease.set_end_inode_id(range.end.inode_id);
  lease.set_end_position(range.end.position);
  lease.set_mode(mode);
  return lease;
}

}  // namespace epochfs
