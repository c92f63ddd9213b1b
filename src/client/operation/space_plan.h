#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "client/cache/block_cache.h"
#include "client/cache/stored_length_query.h"
#include "client/lease/space_grants.h"
#include "client/overlay/inode.h"
#include "model/file_allocation.h"

namespace epochfs::client {

// The space accounting of one call on a regular file. The growth of a block is paid by the file's
// reservation within its reserved ranges, and by the grant elsewhere. The same holds for the growth
// that the write-back of reserved pages may cause, whose part of the grant is held until then.
//
// Nothing changes before the two update methods. A plan may concern each block once.
class SpacePlan {
 public:
  // `lengths` may be null. It supplies the stored lengths of blocks that are not in memory.
  SpacePlan(const BlockCache& blocks, Inode& inode, const StoredLengthQuery* lengths = nullptr);

  // Reserves for writing back the pages of a block up to `end_offset`. Later ones stay reserved.
  void add_pages(uint64_t block_index, uint64_t end_offset);
  // See Operation::reserve_write.
  void add_announced_write(const std::optional<ByteRange>& range);
  // `range` is not empty.
  void add_write(const ByteRange& range);
  // The data of `range` is removed, and with it the reservations. It is a run of whole blocks, or
  // ends at kMaxFileBytes. This never needs space.
  void add_removal(const ByteRange& range);

  // The worst case for the writes, whatever pays for it.
  [[nodiscard]] Space get_growth() const { return {charge_bytes_ + consumed_bytes_}; }
  // What the mutation must charge to the grant.
  [[nodiscard]] ShardCost get_charge() const;
  // The unused grant that update_pages and the charge need.
  [[nodiscard]] ShardCost get_needed_space() const;

  // Must precede the charge. Has no effect on a file without reserved pages.
  void update_pages(SpaceGrants& grants) const;
  // Must be part of a mutation of the file's data.
  void update_status() const;

 private:
  using Growth = PageReservation::Growth;

  // The worst case for a write up to `end_offset`, which is in or after the block.
  [[nodiscard]] Growth compute_growth(uint64_t block_index, uint64_t end_offset) const;
  [[nodiscard]] Growth get_page_growth(uint64_t block_index) const;
  void set_page_growth(uint64_t block_index, const Growth& growth);
  [[nodiscard]] uint64_t get_held_bytes() const;

  const BlockCache& blocks_;
  Inode& inode_;
  const StoredLengthQuery* lengths_;
  uint64_t charge_bytes_ = 0;
  uint64_t consumed_bytes_ = 0;  // Of the file's reservation.
  std::optional<ByteRange> removed_range_;
  Growth total_page_growth_;
  uint64_t unknown_write_bytes_ = 0;
  std::optional<BlockRun> write_run_;
  BlockRun page_run_{UINT64_MAX, 0};  // The blocks of add_pages.
  std::vector<std::pair<uint64_t, Growth>> page_changes_;
};

// Whether `blocks` shows that every byte of a file with reserved pages is stored.
[[nodiscard]] bool is_fully_stored(const BlockCache& blocks, Inode& inode);

// Releases the file's reservation above `limit_bytes`, except what its reserved pages need. Must be
// part of a mutation of the file's data.
void limit_reservation(Inode& inode, uint64_t limit_bytes);

}  // namespace epochfs::client
