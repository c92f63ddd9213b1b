#include "client/store/entry_table.h"

#include <algorithm>
#include <utility>

namespace epochfs::client {
namespace {

// Positions are below 2^63.
constexpr unsigned kPositionBits = 63;
constexpr uint64_t kMaxPosition = (uint64_t{1} << kPositionBits) - 1;
constexpr size_t kMaxLeafEntryCount = 16;

// Returns the first entry of a leaf that is not ordered before `name`.
auto find_lower_bound(auto& entries, const EntryName& name) {
  return std::ranges::find_if(entries, [&](const EntryTable::Entry& entry) {
    return entry.position > name.position ||
           (entry.position == name.position && entry.name >= name.name);
  });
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
  const auto entry = std::ranges::find_if(node->entries, [&](const Entry& candidate) {
    return candidate.position == name.position && candidate.name == name.name;
  });
  return entry == node->entries.end() ? EntryTarget{} : entry->target;
}

EntryTarget EntryTable::exchange_target(const EntryName& name, EntryTarget target) {
  Node* node = &root_;
  unsigned shift = kPositionBits;
  for (; node->children; shift -= kDigitBits) {
    node = &(*node->children)[get_digit(name.position, shift)];
  }
  std::vector<Entry>& entries = node->entries;
  const auto entry = find_lower_bound(entries, name);
  if (entry == entries.end() || entry->name != name.name) {
    if (target.child_id != 0) {
      entries.insert(entry, {name.position, target, std::string(name.name)});
      ++entry_count_;
      name_bytes_ += name.name.size();
      if (entries.size() >= kMaxLeafEntryCount && shift > 0) {
        split_leaf(*node, shift);
      }
    }
    return {};
  }
  const EntryTarget previous = std::exchange(entry->target, target);
  if (target.child_id == 0) {
    --entry_count_;
    name_bytes_ -= name.name.size();
    entries.erase(entry);
    if (entries.empty()) {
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

const EntryTable::Entry* EntryTable::find_child(InodeId child_id) const {
  const Entry* result = nullptr;
  visit_entries(0, [&](const Entry& entry) {
    result = entry.target.child_id == child_id ? &entry : nullptr;
    return result == nullptr;
  });
  return result;
}

void EntryTable::split_leaf(Node& node, unsigned shift) {
  node.children = std::make_unique<decltype(node.children)::element_type>();
  for (Entry& entry : std::exchange(node.entries, {})) {
    (*node.children)[get_digit(entry.position, shift)].entries.push_back(std::move(entry));
  }
}

bool EntryTable::visit_node(const Node& node, unsigned shift, uint64_t first_position,
                            Visitor visitor) {
  if (!node.children) {
    return std::ranges::all_of(node.entries, [&](const Entry& entry) {
      return entry.position < first_position || visitor(entry);
    });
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
        return !child.children && child.entries.empty();
      })) {
    node.children.reset();
  }
}

}  // namespace epochfs::client
