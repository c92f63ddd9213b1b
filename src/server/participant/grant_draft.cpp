#include "server/participant/grant_draft.h"

#include <algorithm>
#include <optional>
#include <utility>

namespace epochfs::server {
namespace {

// Upper estimates of the encoded sizes, without names, inline data and extended attributes.
constexpr uint64_t kEncodedEntryBytes = 16;
constexpr uint64_t kEncodedObjectBytes = 96;

uint64_t estimate_object_bytes(const proto::Object& object) {
  return kEncodedObjectBytes + object.access().ByteSizeLong() + object.inline_data().size();
}

void sort_entries(proto::Object& object) {
  auto& entries = *object.mutable_entries();
  std::ranges::sort(entries.pointer_begin(), entries.pointer_end(), {},
                    [](const proto::Entry* entry) {
                      const std::string_view name = entry->name();
                      return std::pair(get_entry_position(name), name);
                    });
}

}  // namespace

const proto::Object* GrantDraft::load_object(InodeId inode_id) {
  return get_loaded_object(inode_id).object.get();
}

void GrantDraft::add_range(KeyRange range, LeaseMode mode, uint64_t entry_limit) {
  LoadedObject& loaded = get_loaded_object(range.begin.inode_id);
  if (loaded.is_omitted) {
    ++record_count_;
  } else if (loaded.object) {
    if (!std::exchange(loaded.is_added, true)) {
      ++record_count_;
      size_bytes_ += estimate_object_bytes(*loaded.object);
    }
    if (loaded.object->status().entry_count() != 0 &&
        range.end > Key{range.begin.inode_id, kFirstEntryPosition}) {
      range.end = add_entries(loaded, range, entry_limit);
    }
  }
  add_vacant_range(range, mode);
}

void GrantDraft::add_vacant_range(const KeyRange& range, LeaseMode mode) {
  modes_.update_runs(
      range, [&](const KeyRange&, LeaseMode& current) { current = std::max(current, mode); });
}

void GrantDraft::add_known_object(InodeId inode_id, bool is_unchanged) {
  is_unchanged_.push_back(is_unchanged);
  if (is_unchanged) {
    get_loaded_object(inode_id).is_omitted = true;
  }
}

void GrantDraft::move_objects(proto::AcquireReply& reply) {
  reply.mutable_is_unchanged()->Assign(is_unchanged_.begin(), is_unchanged_.end());
  for (auto& [inode_id, loaded] : objects_) {
    if (!loaded.is_added) {
      continue;
    }
    proto::Object& object = *loaded.object;
    object.set_inode_id(inode_id);
    if (modes_.get_value({inode_id, kAccessPosition}) == proto::LEASE_MODE_NONE) {
      object.clear_access();
    }
    if (modes_.get_value({inode_id, kStatusPosition}) == proto::LEASE_MODE_NONE) {
      object.clear_status();
      object.clear_inline_data();
    }
    if (!loaded.are_entries_sorted) {
      sort_entries(object);
    }
    reply.mutable_objects()->AddAllocated(loaded.object.release());
  }
  objects_.clear();
}

GrantDraft::LoadedObject& GrantDraft::get_loaded_object(InodeId inode_id) {
  const auto [element, is_new] = objects_.try_emplace(inode_id);
  if (is_new) {
    auto object = std::make_unique<proto::Object>();
    if (store_.read_inode(inode_id, *object)) {
      loaded_bytes_ += estimate_object_bytes(*object);
      if (!rights_.may_read(object->access())) {
        object->clear_inline_data();
      }
      rights_.hide_attribute_values(*object->mutable_access());
      element->second.object = std::move(object);
    }
  }
  return element->second;
}

Key GrantDraft::add_entries(LoadedObject& loaded, const KeyRange& range, uint64_t entry_limit) {
  const bool had_entries = !loaded.object->entries().empty();
  uint64_t entry_count = 0;
  Key previous_key;
  std::optional<Key> prefix_end;
  const auto add_entry = [&](const EntryRecord& record) {
    const bool is_full = entry_count >= entry_limit ||
                         (entry_count >= kSmallDirectoryEntryCount && size_bytes_ >= target_bytes_);
    // Names with equal hashes share a key, so they stay together.
    if (is_full && record.key != previous_key) {
      prefix_end = record.key;
      return false;
    }
    record.write_message(*loaded.object->add_entries());
    size_bytes_ += kEncodedEntryBytes + record.name.size();
    previous_key = record.key;
    ++entry_count;
    return true;
  };
  modes_.visit_runs(range, [&](const KeyRange& run, LeaseMode mode) {
    if (mode == proto::LEASE_MODE_NONE && !prefix_end) {
      store_.visit_entries(run, add_entry);
    }
  });
  record_count_ += entry_count;
  if (had_entries && entry_count != 0) {
    loaded.are_entries_sorted = false;
  }
  return prefix_end.value_or(range.end);
}

}  // namespace epochfs::server
