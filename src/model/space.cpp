#include "model/space.h"

namespace epochfs {

Space decode_space(const proto::Space& message) { return {message.bytes(), message.inodes()}; }

proto::Space encode_space(const Space& space) {
  proto::Space message;
  message.set_bytes(space.bytes);
  message.set_inodes(space.inodes);
  return message;
}

Space get_object_cost(const proto::Access& access) {
  constexpr uint64_t kObjectBytes = 128;
  constexpr uint64_t kExtendedAttributeBytes = 16;
  Space cost{kObjectBytes + access.symlink_target().size(), 1};
  for (const proto::ExtendedAttribute& attribute : access.extended_attributes()) {
    cost.bytes += kExtendedAttributeBytes + attribute.name().size() + attribute.value().size() +
                  attribute.hidden_value_bytes();
  }
  return cost;
}

Space get_record_cost(const proto::Object& record) {
  return get_object_cost(record.access()) + get_block_cost(record.inline_data().size()) +
         get_reservation_cost(record.status());
}

}  // namespace epochfs
