#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"
#include "proto/pack.pb.h"

namespace epochfs::storage {

// One replica's copies of packs. A pack is a sparse file whose bytes never change their value.
// Every method blocks, and is thread-safe, except that only one thread at a time may change a pack.
class PackStore {
 public:
  using Ranges = google::protobuf::RepeatedPtrField<proto::PackRange>;

  virtual ~PackStore() = default;

  // A pack that this call creates exists only after sync_pack, so a crash leaves no partial one.
  [[nodiscard]] virtual Result<void> write_ranges(uint64_t pack_id, const Ranges& ranges) = 0;
  [[nodiscard]] virtual Result<void> sync_pack(uint64_t pack_id) = 0;
  // Verifies nothing. A range that is missing or on an unreadable sector has a shorter result.
  [[nodiscard]] virtual Result<std::vector<std::string>> read_ranges(uint64_t pack_id,
                                                                     const Ranges& ranges) = 0;
  // Both succeed for a pack that does not exist.
  [[nodiscard]] virtual Result<void> punch_ranges(uint64_t pack_id, const Ranges& ranges) = 0;
  [[nodiscard]] virtual Result<void> delete_pack(uint64_t pack_id) = 0;
  // Returns the lowest `max_count` ids from `first_pack_id` on.
  [[nodiscard]] virtual std::vector<uint64_t> list_pack_ids(uint64_t first_pack_id,
                                                            size_t max_count) = 0;
};

}  // namespace epochfs::storage
