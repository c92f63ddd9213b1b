#include "server/participant/marker_set.h"

#include <string_view>

#include "server/participant/record_format.h"
#include "server/record_key.h"

namespace epochfs::server {

MarkerSet::MarkerSet(storage::RecordStore& records, RecordPrefix prefix)
    : records_(records), prefix_(prefix) {
  records.scan_range(encode_record_key(prefix), encode_record_prefix_end(prefix),
                     [&](std::string_view key, std::string_view) {
                       inode_ids_.insert(require_well_formed(decode_record_key_field(key, 0)));
                       return true;
                     });
}

void MarkerSet::set_marker(InodeId inode_id, bool is_marked) {
  if (is_marked && inode_ids_.insert(inode_id).second) {
    records_.put_record(encode_record_key(prefix_, {inode_id}), {});
  } else if (!is_marked && inode_ids_.erase(inode_id) != 0) {
    records_.erase_record(encode_record_key(prefix_, {inode_id}));
  }
}

}  // namespace epochfs::server
