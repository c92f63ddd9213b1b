#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "model/identifiers.h"
#include "model/key.h"
#include "proto/model.pb.h"

namespace epochfs::client {

// A name with its position, which is computed once.
struct EntryName {
  uint64_t position = 0;
  std::string_view name;
};

[[nodiscard]] inline EntryName make_entry_name(std::string_view name) {
  return {get_entry_position(name), name};
}

struct EntryTarget {
  InodeId child_id = 0;  // 0 for an absent name.
  proto::FileType child_type = proto::FILE_TYPE_UNSPECIFIED;
  uint8_t flags = 0;  // Defined by the owner of the table.

  [[nodiscard]] bool is_empty() const { return child_id == 0 && flags == 0; }
};

// The cached entries of one directory, ordered by position and then by name. Positions are hashes,
// so a trie over their bits is balanced, and reaches a small sorted leaf without comparisons. A
// leaf is one byte string.
class EntryTable {
 public:
  struct Entry {
    uint64_t position = 0;
    EntryTarget target;
    std::string_view name;  // Valid until the table changes.
  };
  // Returns whether the visit continues. It must not change the table.
  using Visitor = absl::FunctionRef<bool(const Entry&)>;

  [[nodiscard]] EntryTarget get_target(const EntryName& name) const;
  // An empty target removes the name. Returns the previous target.
  EntryTarget exchange_target(const EntryName& name, EntryTarget target);
  // Removes the entries with a position in [first_position, last_position].
  void erase_entries(uint64_t first_position, uint64_t last_position);

  // Visits the entries from `first_position` on, ascending. Returns false if `visitor` did.
  bool visit_entries(uint64_t first_position, Visitor visitor) const;
  // Returns an entry that names `child_id`. Scans the table.
  [[nodiscard]] std::optional<Entry> find_child(InodeId child_id) const;

  // A small table is a single leaf, which is then also its serialized form.
  [[nodiscard]] bool is_single_leaf() const { return !root_.children; }
  [[nodiscard]] std::string_view get_single_leaf() const { return root_.leaf; }
  [[nodiscard]] static EntryTable parse_single_leaf(std::string_view leaf);

  [[nodiscard]] size_t get_entry_count() const { return entry_count_; }
  // An estimate that includes the nodes and the unused capacity of the leaves.
  [[nodiscard]] uint64_t get_memory_bytes() const {
    return (kEntryBytes * entry_count_) + name_bytes_;
  }

  static constexpr uint64_t kEntryBytes = 32;

 private:
  static constexpr unsigned kDigitBits = 3;
  // Either a leaf, or an inner node without entries.
  struct Node {
    std::string leaf;
    std::unique_ptr<std::array<Node, 1U << kDigitBits>> children;
  };

  // `shift` is the number of position bits that select among the descendants of `node`.
  static size_t get_digit(uint64_t position, unsigned shift);
  static void split_leaf(Node& node, unsigned shift);
  static bool visit_node(const Node& node, unsigned shift, uint64_t first_position,
                         Visitor visitor);
  // Frees the nodes on the path to `position` that have no entries beneath them.
  static void prune_path(Node& node, unsigned shift, uint64_t position);

  Node root_;
  size_t entry_count_ = 0;
  uint64_t name_bytes_ = 0;
};

}  // namespace epochfs::client
