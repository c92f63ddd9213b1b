#include "import/import_worker.h"

#include <algorithm>

#include "model/key.h"

namespace epochfs::tree_import {
namespace {

// The copy of such a file takes longer than the transfer of its directory to another session.
constexpr off_t kLargeFileBytes = 32 * kMiB;
// A larger directory of the target may exceed the cache, so it is compared in its own order.
constexpr size_t kMaxCachedEntryCount = 20'000;
// Each entry that another session creates costs it a round trip, in which this one could import
// several files. So a long list of new entries is shared only if a sample of them has large
// subtrees.
constexpr size_t kMaxUnsampledEntryCount = 256;
constexpr size_t kSampleEntryCount = 16;
constexpr size_t kMinSharedSubtreeSize = 16;

// Names the entry in an error of the target.
template <typename Value>
Result<Value> add_path(Result<Value> result, const EntryGroup& group, const SourceEntry& entry) {
  if (!result) {
    return make_error(result.error().code, "cannot write the copy of {:?}: {}",
                      get_source_path(*group.target, entry.name), result.error().message);
  }
  return result;
}

}  // namespace

Result<void> ImportWorker::import_subtree(EntryGroup directory) {
  RETURN_IF_ERROR(import_listing(std::move(directory)));
  while (!postponed_groups_.empty() && !state_.get_queue().is_stopped()) {
    ++postponed_groups_.back().started_count;
    EntryGroup& deepest = postponed_groups_.back().group;
    const EntryGroup parent{deepest.target, deepest.source};
    const SourceEntry entry = std::move(deepest.entries.back());
    deepest.entries.pop_back();
    if (deepest.entries.empty()) {
      postponed_groups_.pop_back();
    }
    share_postponed_entries();
    ASSIGN_OR_RETURN(std::optional<EntryGroup> child, import_postponed_entry(parent, entry));
    if (child) {
      RETURN_IF_ERROR(import_listing(std::move(*child)));
    }
  }
  return {};
}

// All directories of a share are created first, while this session holds their parent.
Result<void> ImportWorker::import_share(const EntryGroup& share) {
  std::vector<EntryGroup> directories;
  for (const SourceEntry& entry : share.entries) {
    ASSIGN_OR_RETURN(std::optional<EntryGroup> child, import_postponed_entry(share, entry));
    if (child) {
      directories.push_back(std::move(*child));
    }
  }
  for (EntryGroup& directory : directories) {
    RETURN_IF_ERROR(import_subtree(std::move(directory)));
  }
  return {};
}

Result<void> ImportWorker::import_listing(EntryGroup directory) {
  TargetDirectory& target = *directory.target;
  Result<std::vector<SourceEntry>> entries = list_source_directory(directory.source->get());
  if (!entries) {
    state_.report_failure(target.source_path, entries.error());
    return {};
  }
  if (!target.is_new && entries->size() > kMaxCachedEntryCount) {
    std::ranges::sort(*entries, {},
                      [](const SourceEntry& entry) { return get_entry_position(entry.name); });
  }
  target.source_entry_count = entries->size();
  visited_count_ += entries->size();
  for (SourceEntry& entry : *entries) {
    if (state_.get_queue().is_stopped()) {
      return {};
    }
    share_postponed_entries();
    if (S_ISDIR(entry.type_bits)) {
      directory.entries.push_back(std::move(entry));
    } else if (const std::optional<SourceObject> source = open_entry(directory, entry)) {
      if (source->attributes.st_size >= kLargeFileBytes) {
        directory.entries.push_back(std::move(entry));
      } else {
        RETURN_IF_ERROR(add_path(importer_.import_file(directory.target, entry.name, *source),
                                 directory, entry));
      }
    }
  }
  target.unfinished_count += directory.entries.size();
  RETURN_IF_ERROR(importer_.finish_entry(target));
  if (!directory.entries.empty()) {
    const uint64_t new_entry_count = std::min<uint64_t>(
        directory.entries.size(),
        entries->size() - std::min<uint64_t>(entries->size(), target.initial_entry_count));
    postponed_groups_.push_back({std::move(directory), visited_count_, new_entry_count});
  }
  return {};
}

Result<std::optional<EntryGroup>> ImportWorker::import_postponed_entry(const EntryGroup& group,
                                                                       const SourceEntry& entry) {
  std::optional<EntryGroup> child;
  if (std::optional<SourceObject> source = open_entry(group, entry)) {
    if (S_ISDIR(entry.type_bits)) {
      ASSIGN_OR_RETURN(
          child, add_path(importer_.import_directory(*group.target, entry.name, std::move(*source)),
                          group, entry));
    } else {
      visited_count_ += kMinSharedSubtreeSize;  // A large file is always worth sharing.
      RETURN_IF_ERROR(
          add_path(importer_.import_file(group.target, entry.name, *source), group, entry));
    }
  }
  RETURN_IF_ERROR(importer_.finish_entry(*group.target));
  return child;
}

std::optional<SourceObject> ImportWorker::open_entry(const EntryGroup& group,
                                                     const SourceEntry& entry) {
  Result<SourceObject> source = open_source_object(group.source->get(), entry);
  if (source && importer_.is_mount_of(*source, destination_id_)) {
    source = make_error(std::errc::invalid_argument, "it is a mount of the destination");
  }
  // A new object may rely on permissions that an ancestor got after the import had read them.
  if (source && state_.is_recently_changed(*source)) {
    if (const Result<void> result =
            check_source_path(*group.target->source, entry.name, get_link_key(*source));
        !result) {
      source = tl::unexpected(result.error());
    }
  }
  if (!source) {
    state_.report_failure(get_source_path(*group.target, entry.name), source.error());
    return std::nullopt;
  }
  for (const std::string& name : source->unsupported_attribute_names) {
    state_.report_unsupported_attribute(get_source_path(*group.target, entry.name), name);
  }
  return std::move(*source);
}

// The shallowest entries are likely to have the largest subtrees.
void ImportWorker::share_postponed_entries() {
  if (!state_.get_queue().has_idle_worker()) {
    return;
  }
  const auto is_worth_sharing = [this](const PostponedGroup& postponed) {
    return postponed.new_entry_count <= kMaxUnsampledEntryCount ||
           (postponed.started_count >= kSampleEntryCount &&
            visited_count_ - postponed.initial_visited_count >=
                postponed.started_count * kMinSharedSubtreeSize);
  };
  if (const auto shared = std::ranges::find_if(postponed_groups_, is_worth_sharing);
      shared != postponed_groups_.end()) {
    state_.get_queue().add_group(std::move(shared->group));
    postponed_groups_.erase(shared);
  }
}

}  // namespace epochfs::tree_import
