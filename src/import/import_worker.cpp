#include "import/import_worker.h"

#include <linux/magic.h>
#include <sys/statfs.h>

namespace epochfs {
namespace {

// The copy of such a file takes longer than the transfer of its directory to another session.
constexpr off_t kLargeFileBytes = 32 * kMiB;

bool is_mounted_directory(const SourceObject& source, InodeId inode_id) {
  struct statfs file_system{};
  return source.attributes.st_ino == inode_id && S_ISDIR(source.attributes.st_mode) &&
         fstatfs(source.descriptor.get(), &file_system) == 0 &&
         file_system.f_type == FUSE_SUPER_MAGIC;
}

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
    EntryGroup& deepest = postponed_groups_.back();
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
Result<void> ImportWorker::import_queued_entries() {
  while (const std::optional<EntryGroup> group = state_.get_queue().take_group()) {
    std::vector<EntryGroup> directories;
    for (const SourceEntry& entry : group->entries) {
      ASSIGN_OR_RETURN(std::optional<EntryGroup> child, import_postponed_entry(*group, entry));
      if (child) {
        directories.push_back(std::move(*child));
      }
    }
    for (EntryGroup& directory : directories) {
      RETURN_IF_ERROR(import_subtree(std::move(directory)));
    }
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
    postponed_groups_.push_back(std::move(directory));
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
  if (source && is_mounted_directory(*source, destination_id_)) {
    source = make_error(std::errc::invalid_argument, "it is a mount of the destination");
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
  if (!postponed_groups_.empty() && state_.get_queue().has_idle_worker()) {
    state_.get_queue().add_group(std::move(postponed_groups_.front()));
    postponed_groups_.pop_front();
  }
}

}  // namespace epochfs
