#include "client/store/entry_table.h"

#include <algorithm>
#include <cstring>
#include <utility>
#include <vector>

#include "base/check.h"

namespace epochfs::client {
namespace {

// Positions are below 2^63.
constexpr unsigned kPositionBits = 63;
constexpr uint64_t kMaxPosition = (uint64_t{1} << kPositionBits) - 1;
// About 32 typical entries.
constexpr size_t kMaxLeafBytes = 1280;

// In a leaf, it precedes each name.
struct [[gnu::packed]] EntryHeader {
  uint64_t position;
  InodeId child_id;
  uint8_t child_type;
  uint8_t flags;
  uint16_t name_bytes;
};

size_t get_encoded_bytes(std::string_view name) { return sizeof(EntryHeader) + name.size(); }

// Removes the first entry from `leaf`.
EntryTable::Entry consume_entry(std::string_view& leaf) {
  EntryHeader header{};
  std::memcpy(&header, leaf.data(), sizeof(header));
  const std::string_view name(leaf.data() + sizeof(header), header.name_bytes);
  leaf.remove_prefix(get_encoded_bytes(name));
  return {header.position,
          {header.child_id, static_cast<proto::FileType>(header.child_type), header.flags},
          name};
}

void write_entry_header(char* output, const EntryName& name, EntryTarget target) {
  CHECK(name.name.size() <= UINT16_MAX, "name_bytes={}", name.name.size());
  const EntryHeader header{name.position, target.child_id, static_cast<uint8_t>(target.child_type),
                           target.flags, static_cast<uint16_t>(name.name.size())};
  std::memcpy(output, &header, sizeof(header));
}

// Allocates the exact size, because std::string::insert would double the capacity.
void insert_entry(std::string& leaf, size_t offset, const EntryName& name, EntryTarget target) {
  std::string result;
  result.reserve(leaf.size() + get_encoded_bytes(name.name));
  result.append(leaf, 0, offset)
      .append(sizeof(EntryHeader), '\0')
      .append(name.name)
      .append(leaf, offset);
  write_entry_header(&result[offset], name, target);
  leaf.swap(result);
}

// Returns the offset of the first entry that is not ordered before `name`, and the name's target.
std::pair<size_t, EntryTarget> search_leaf(std::string_view leaf, const EntryName& name) {
  for (std::string_view remainder = leaf; !remainder.empty();) {
    const size_t offset = leaf.size() - remainder.size();
    if (const EntryTable::Entry entry = consume_entry(remainder);
        entry.position > name.position ||
        (entry.position == name.position && entry.name >= name.name)) {
      const bool is_match = entry.position == name.position && entry.name == name.name;
      return {offset, is_match ? entry.target : EntryTarget{}};
    }
  }
  return {leaf.size(), {}};
}

}  // namespace

size_t EntryTable::get_digit(uint64_t position, unsigned shift) {
  return (position >> (shift - kDigitBits)) & ((1U << kDigitBits) - 1);
}

EntryTarget EntryTable::get_target(const EntryName& name) const {
  const Node* node = &root_;
  for (unsigned shift = kPositionBits; node->children; shift -= kDigitBits) {
    node = &(*node->children)[get_digit(name.position, shift)];
  }
  return search_leaf(node->leaf, name).second;
}

EntryTarget EntryTable::exchange_target(const EntryName& name, EntryTarget target) {
  Node* node = &root_;
  unsigned shift = kPositionBits;
  for (; node->children; shift -= kDigitBits) {
    node = &(*node->children)[get_digit(name.position, shift)];
  }
  std::string& leaf = node->leaf;
  const auto [offset, previous] = search_leaf(leaf, name);
  if (previous.is_empty()) {
    if (!target.is_empty()) {
      insert_entry(leaf, offset, name, target);
      ++entry_count_;
      name_bytes_ += name.name.size();
      if (leaf.size() >= kMaxLeafBytes && shift > 0) {
        split_leaf(*node, shift);
      }
    }
  } else if (!target.is_empty()) {
    write_entry_header(&leaf[offset], name, target);
  } else {
    --entry_count_;
    name_bytes_ -= name.name.size();
    leaf.erase(offset, get_encoded_bytes(name.name));
    if (leaf.size() < leaf.capacity() / 2) {
      leaf.shrink_to_fit();
    }
    if (leaf.empty()) {
      prune_path(root_, kPositionBits, name.position);
    }
  }
  return previous;
}

void EntryTable::erase_entries(uint64_t first_position, uint64_t last_position) {
  if (first_position <= kFirstEntryPosition && last_position >= kMaxPosition) {
    *this = {};
    return;
  }
  std::vector<std::pair<uint64_t, std::string>> names;
  visit_entries(first_position, [&](const Entry& entry) {
    if (entry.position <= last_position) {
      names.emplace_back(entry.position, entry.name);
    }
    return entry.position <= last_position;
  });
  for (const auto& [position, name] : names) {
    exchange_target({position, name}, {});
  }
}

bool EntryTable::visit_entries(uint64_t first_position, Visitor visitor) const {
  return first_position > kMaxPosition || visit_node(root_, kPositionBits, first_position, visitor);
}

std::optional<EntryTable::Entry> EntryTable::find_child(InodeId child_id) const {
  std::optional<Entry> result;
  visit_entries(0, [&](const Entry& entry) {
    if (entry.target.child_id == child_id) {
      result = entry;
    }
    return !result;
  });
  return result;
}

EntryTable EntryTable::parse_single_leaf(std::string_view leaf) {
  EntryTable table;
  table.root_.leaf = leaf;
  for (; !leaf.empty(); ++table.entry_count_) {
    table.name_bytes_ += consume_entry(leaf).name.size();
  }
  return table;
}

void EntryTable::split_leaf(Node& node, unsigned shift) {
  node.children = std::make_unique<decltype(node.children)::element_type>();
  for (std::string_view remainder = node.leaf; !remainder.empty();) {
    const Entry entry = consume_entry(remainder);
    std::string& leaf = (*node.children)[get_digit(entry.position, shift)].leaf;
    insert_entry(leaf, leaf.size(), {entry.position, entry.name}, entry.target);
  }
  std::string().swap(node.leaf);
}

bool EntryTable::visit_node(const Node& node, unsigned shift, uint64_t first_position,
                            Visitor visitor) {
  if (!node.children) {
    for (std::string_view remainder = node.leaf; !remainder.empty();) {
      if (const Entry entry = consume_entry(remainder);
          entry.position >= first_position && !visitor(entry)) {
        return false;
      }
    }
    return true;
  }
  for (size_t digit = get_digit(first_position, shift); digit < node.children->size(); ++digit) {
    if (!visit_node((*node.children)[digit], shift - kDigitBits, std::exchange(first_position, 0),
                    visitor)) {
      return false;
    }
  }
  return true;
}

void EntryTable::prune_path(Node& node, unsigned shift, uint64_t position) {
  if (!node.children) {
    node = {};
    return;
  }
  prune_path((*node.children)[get_digit(position, shift)], shift - kDigitBits, position);
  if (std::ranges::all_of(*node.children, [](const Node& child) {
        return !child.children && child.leaf.empty();
      })) {
    node.children.reset();
  }
}

}  // namespace epochfs::client
