#include "model/known_objects.h"

#include <algorithm>

namespace epochfs {

proto::KnownObjects encode_known_objects(std::span<const KnownObject> objects) {
  proto::KnownObjects message;
  KnownObject previous;
  for (const KnownObject& object : objects) {
    message.add_inode_id_deltas(static_cast<int64_t>(object.inode_id - previous.inode_id));
    message.add_session_id_deltas(static_cast<int64_t>(object.session_id - previous.session_id));
    message.add_sequence_deltas(static_cast<int64_t>(object.sequence - previous.sequence));
    previous = object;
  }
  return message;
}

std::vector<KnownObject> decode_known_objects(const proto::KnownObjects& message) {
  const int object_count =
      std::min({message.inode_id_deltas_size(), message.session_id_deltas_size(),
                message.sequence_deltas_size()});
  std::vector<KnownObject> objects;
  KnownObject object;
  for (int index = 0; index < object_count; ++index) {
    object.inode_id += static_cast<uint64_t>(message.inode_id_deltas(index));
    object.session_id += static_cast<uint64_t>(message.session_id_deltas(index));
    object.sequence += static_cast<uint64_t>(message.sequence_deltas(index));
    objects.push_back(object);
  }
  return objects;
}

}  // namespace epochfs
