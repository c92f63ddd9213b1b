#pragma once

#include <cstdint>
#include <string_view>

#include "model/key.h"
#include "server/participant/record_format.h"

namespace epochfs::server {

// Each wraps around at the end of the key space.
constexpr Key get_previous_key(Key key) {
  return {key.position == 0 ? key.inode_id - 1 : key.inode_id, key.position - 1};
}
constexpr Key get_next_key(Key key) {
  return {key.position == UINT64_MAX ? key.inode_id + 1 : key.inode_id, key.position + 1};
}

// `fields` starts with the record fields of an inode id and a position.
[[nodiscard]] inline Key decode_lease_key(std::string_view fields) {
  return {require_well_formed(decode_record_field(fields, 0)),
          require_well_formed(decode_record_field(fields, 1))};
}

}  // namespace epochfs::server
