#include "server/participant/hot_name_store.h"

#include <algorithm>
#include <string>

#include "server/participant/record_format.h"
#include "server/record_key.h"

namespace epochfs::server {
namespace {

std::string encode_directory_key(InodeId directory_id) {
  return encode_record_key(RecordPrefix::kHotNames, {directory_id});
}

}  // namespace

void HotNameStore::add_key(Key key) {
  const std::string record_key = encode_directory_key(key.inode_id);
  records_.put_record(record_key, records_.get_value(record_key).value_or("") +
                                      encode_record_fields({key.position}));
}

void HotNameStore::remove_keys(InodeId directory_id) {
  if (!list_keys(directory_id).empty()) {
    records_.erase_record(encode_directory_key(directory_id));
  }
}

bool HotNameStore::contains(Key key) const {
  return std::ranges::count(list_keys(key.inode_id), key) != 0;
}

std::vector<Key> HotNameStore::list_keys(InodeId directory_id) const {
  const std::string value = records_.get_value(encode_directory_key(directory_id)).value_or("");
  std::vector<Key> keys;
  for (size_t index = 0; index * kRecordFieldBytes < value.size(); ++index) {
    keys.push_back({directory_id, require_well_formed(decode_record_field(value, index))});
  }
  return keys;
}

}  // namespace epochfs::server
