#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "client/store/packed_table.h"
#include "model/key.h"

namespace epochfs::client {

// An ordered map from inode ids to values. The values in use are unpacked, in the overlay, and the
// others are rows of a PackedTable. A pointer to a value is valid until the value is erased, or
// packed by pack_idle_values. The conversions of `Codec` must lose nothing:
//
//   static Row pack_value(Value&& value);
//   static void unpack_value(InodeId inode_id, const Row& row, Value& default_value);
template <typename Value, typename Codec>
class OverlayMap {
 public:
  // Values are packed in batches of a small fraction of `max_unpacked_count`, the number of values
  // that would fill the owner's memory limit without packing.
  explicit OverlayMap(uint64_t max_unpacked_count)
      : batch_count_(std::clamp<size_t>(max_unpacked_count / kBatchDivisor, 1, kMaxBatchCount)) {}

  [[nodiscard]] bool has_value(InodeId inode_id) const {
    return nodes_.contains(inode_id) || table_.has_row(inode_id);
  }

  // Unpacks the value, and then calls `on_unpacked(value)`, unless it is in the overlay already.
  [[nodiscard]] Value* find_value(InodeId inode_id, auto on_unpacked) {
    if (const auto node = nodes_.find(inode_id); node != nodes_.end()) {
      node->second.is_used = true;
      return &node->second.value;
    }
    const std::optional<Row> row = table_.find_row(inode_id);
    if (!row) {
      return nullptr;
    }
    table_.erase_row(inode_id);
    Value& value = add_value(inode_id);
    Codec::unpack_value(inode_id, *row, value);
    on_unpacked(value);
    return &value;
  }

  [[nodiscard]] Value* find_value(InodeId inode_id) {
    return find_value(inode_id, [](const Value&) {});
  }

  // Leaves a packed value packed, and returns a copy of it in `buffer`.
  [[nodiscard]] const Value* peek_value(InodeId inode_id, std::optional<Value>& buffer) const {
    if (const auto node = nodes_.find(inode_id); node != nodes_.end()) {
      return &node->second.value;
    }
    const std::optional<Row> row = table_.find_row(inode_id);
    if (!row) {
      return nullptr;
    }
    Codec::unpack_value(inode_id, *row, buffer.emplace());
    return &*buffer;
  }

  // `inode_id` must be absent.
  Value& add_value(InodeId inode_id) {
    unpacked_ids_.insert(inode_id);
    return nodes_[inode_id].value;
  }

  void erase_value(InodeId inode_id) {
    if (nodes_.erase(inode_id) != 0) {
      unpacked_ids_.erase(inode_id);
      retained_count_ = std::min(retained_count_, nodes_.size());
    } else {
      table_.erase_row(inode_id);
    }
  }

  // Returns the lowest id that is not below `first_id`.
  [[nodiscard]] std::optional<InodeId> find_next_id(InodeId first_id) const {
    const std::optional<InodeId> packed_id = table_.find_next_id(first_id);
    const std::optional<InodeId> unpacked_id = find_next_unpacked_id(first_id);
    return !packed_id || (unpacked_id && *unpacked_id < *packed_id) ? unpacked_id : packed_id;
  }

  // Returns the highest id below `end_id`.
  [[nodiscard]] std::optional<InodeId> find_previous_id(InodeId end_id) const {
    const std::optional<InodeId> packed_id = table_.find_previous_id(end_id);
    const auto next = unpacked_ids_.lower_bound(end_id);
    return next == unpacked_ids_.begin() ? packed_id
                                         : std::max(packed_id.value_or(0), *std::prev(next));
  }

  // Bit i is set if the map has the id of slot i of the page.
  [[nodiscard]] uint64_t get_slot_mask(uint64_t page_index) const {
    uint64_t mask = table_.get_slot_mask(page_index);
    for (auto next = unpacked_ids_.lower_bound(page_index * PackedPage::kSlotCount);
         next != unpacked_ids_.end() && get_page_index(*next) == page_index; ++next) {
      mask |= get_slot_bit(*next);
    }
    return mask;
  }

  // Each visits the objects with a key in `range`, ascending. The visitor may change the map.
  void visit_ids(const KeyRange& range, const auto& visitor) const {
    visit_found_ids(&OverlayMap::find_next_id, range, visitor);
  }
  void visit_unpacked_values(const KeyRange& range, const auto& visitor) {
    visit_found_ids(&OverlayMap::find_next_unpacked_id, range,
                    [&](InodeId inode_id) { visitor(nodes_.at(inode_id).value); });
  }

  // Whether the overlay has grown by a batch since the last sweep.
  [[nodiscard]] bool is_packing_due() const {
    return nodes_.size() >=
           retained_count_ + std::max(batch_count_, retained_count_ / kSweepDivisor);
  }

  // Sweeps the overlay if is_packing_due holds. Packs each value that find_value has not found
  // there since the last sweep, if `prepare_packing(value)` returns true.
  void pack_idle_values(auto prepare_packing) {
    if (!is_packing_due()) {
      return;
    }
    std::vector<PackedTable::Element> elements;  // Of one page.
    for (auto next = unpacked_ids_.begin(); next != unpacked_ids_.end();) {
      const auto node = nodes_.find(*next);
      if (std::exchange(node->second.is_used, false) || !prepare_packing(node->second.value)) {
        ++next;
        continue;
      }
      if (!elements.empty() && get_page_index(elements.back().first) != get_page_index(*next)) {
        table_.insert_rows(elements);
        elements.clear();
      }
      elements.emplace_back(*next, Codec::pack_value(std::move(node->second.value)));
      nodes_.erase(node);
      next = unpacked_ids_.erase(next);
    }
    table_.insert_rows(elements);
    retained_count_ = nodes_.size();
    if (nodes_.capacity() / kSweepDivisor > retained_count_ + batch_count_) {
      nodes_.rehash(0);
    }
  }

  [[nodiscard]] uint64_t get_value_count() const { return nodes_.size() + table_.get_row_count(); }
  [[nodiscard]] uint64_t get_unpacked_count() const { return nodes_.size(); }
  [[nodiscard]] uint64_t get_packed_bytes() const { return table_.get_memory_bytes(); }

 private:
  static constexpr size_t kBatchDivisor = 32;
  static constexpr size_t kMaxBatchCount = 1024;
  // A sweep visits at most this many retained values for each added one.
  static constexpr size_t kSweepDivisor = 8;

  struct Node {
    Value value;
    bool is_used = false;
  };

  [[nodiscard]] std::optional<InodeId> find_next_unpacked_id(InodeId first_id) const {
    const auto next = unpacked_ids_.lower_bound(first_id);
    return next == unpacked_ids_.end() ? std::nullopt : std::optional(*next);
  }

  void visit_found_ids(auto find_id, const KeyRange& range, const auto& visitor) const {
    std::optional<InodeId> inode_id = (this->*find_id)(range.begin.inode_id);
    while (inode_id && Key{*inode_id, 0} < range.end) {
      visitor(*inode_id);
      inode_id = *inode_id < range.end.inode_id ? (this->*find_id)(*inode_id + 1) : std::nullopt;
    }
  }

  size_t batch_count_;
  PackedTable table_;
  absl::node_hash_map<InodeId, Node> nodes_;
  absl::btree_set<InodeId> unpacked_ids_;  // The keys of `nodes_`.
  size_t retained_count_ = 0;              // The lowest size of `nodes_` since the last sweep.
};

}  // namespace epochfs::client
