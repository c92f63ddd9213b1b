#pragma once

#include <vector>

#include "model/key.h"
#include "storage/record_store.h"

namespace epochfs::server {

// The keys of the hot names (model/hot_object.h). Replicated.
class HotNameStore {
 public:
  explicit HotNameStore(storage::RecordStore& records) : records_(records) {}

  void add_key(Key key);
  void remove_keys(InodeId directory_id);
  [[nodiscard]] bool contains(Key key) const;
  [[nodiscard]] std::vector<Key> list_keys(InodeId directory_id) const;

 private:
  storage::RecordStore& records_;
};

}  // namespace epochfs::server
