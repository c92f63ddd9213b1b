#include "import/entry_importer.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/statfs.h>

#include <algorithm>
#include <filesystem>
#include <thread>

#include "client/attribute_conversion.h"
#include "import/directory_access.h"
#include "model/key.h"
#include "model/limits.h"

namespace epochfs::tree_import {
namespace {

constexpr uint64_t kChunkBytes = kMiB;
constexpr const char* kConcurrentChangeMessage = "its destination was changed concurrently";

// Fails unless its path still leads to it, and it has the same permissions.
Result<SourceObject> reopen_ancestor(const SourceAncestor& ancestor) {
  Result<SourceObject> current = open_source_path(ancestor.path + "/.", S_IFDIR);
  if (!current || get_link_key(*current) != ancestor.key ||
      !have_same_permissions(current->access, ancestor.access)) {
    return make_error(std::errc::resource_unavailable_try_again,
                      "directory {:?} was moved or changed its permissions during the import",
                      ancestor.path);
  }
  return current;
}

Result<void> check_source_ancestors(const SourceAncestor* ancestor) {
  for (; ancestor != nullptr; ancestor = ancestor->parent.get()) {
    RETURN_IF_ERROR(reopen_ancestor(*ancestor));
  }
  return {};
}

ImportState::FileKey get_file_key(const SourceObject& source) {
  return {get_link_key(source), source.birth_time_ns};
}

// While `source` is open, no other file gets its inode number. Waits until such a file would have
// another change time, if its file system counts whole seconds.
void wait_for_next_change_time(const SourceObject& source) {
  const timespec& change_time = source.attributes.st_ctim;
  while (change_time.tv_nsec == 0 && change_time.tv_sec == time(nullptr)) {
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
}

// Whether another client has removed or created a name since this one read or created it.
bool is_name_conflict(const Error& error) {
  return error.code == static_cast<std::errc>(ESTALE) || error.code == std::errc::file_exists ||
         error.code == std::errc::no_such_file_or_directory;
}

}  // namespace

ImportState::LinkKey get_link_key(const SourceObject& source) {
  return {source.attributes.st_dev, source.attributes.st_ino};
}

Result<void> check_source_path(const SourceAncestor& directory, const std::string& name,
                               ImportState::LinkKey key) {
  ASSIGN_OR_RETURN(const SourceObject parent, reopen_ancestor(directory));
  struct stat attributes{};
  if (fstatat(parent.descriptor.get(), name.c_str(), &attributes, AT_SYMLINK_NOFOLLOW) != 0 ||
      ImportState::LinkKey(attributes.st_dev, attributes.st_ino) != key) {
    return make_error(std::errc::resource_unavailable_try_again,
                      "it was moved or removed during the import");
  }
  return check_source_ancestors(directory.parent.get());
}

std::string get_source_path(const TargetDirectory& parent, const std::string& name) {
  return std::filesystem::path(parent.source_path) / name;
}

EntryImporter::EntryImporter(admin::BlockingClient& client, ImportState& state, size_t worker_index)
    : writer_(client), state_(state), worker_index_(worker_index), buffer_(kChunkBytes, '\0') {}

Result<EntryGroup> EntryImporter::import_directory(TargetDirectory& parent, const std::string& name,
                                                   SourceObject source) {
  ASSIGN_OR_RETURN(const std::optional<TargetObject> existing, find_existing(parent, name));
  const auto target = std::make_shared<TargetDirectory>();
  target->source_path = get_source_path(parent, name);
  target->source = std::make_shared<SourceAncestor>(
      SourceAncestor{target->source_path, get_link_key(source), source.access, parent.source});
  target->is_restricted = parent.is_restricted;
  target->is_new = !existing || existing->access.type() != proto::FILE_TYPE_DIRECTORY;
  target->is_set_group_id = (source.access.mode() & S_ISGID) != 0;
  target->access_time = source.attributes.st_atim;
  target->modification_time = source.attributes.st_mtim;
  if (target->is_new) {
    RETURN_IF_ERROR(prepare_name(parent, name, existing));
    ASSIGN_OR_RETURN(target->inode_id, writer_.create_object(parent.inode_id, name, source.access,
                                                             parent.is_set_group_id));
  } else {
    target->inode_id = existing->inode_id;
    target->initial_entry_count = existing->entry_count;
    target->has_final_times =
        existing->modification_time_ns == client::get_time_ns(target->modification_time);
    RETURN_IF_ERROR(update_directory_access(*target, *existing));
  }
  state_.count_entry(target->is_new);
  return EntryGroup{target, std::make_shared<FileDescriptor>(std::move(source.descriptor))};
}

Result<void> EntryImporter::import_file(const std::shared_ptr<TargetDirectory>& parent,
                                        const std::string& name, const SourceObject& source) {
  const ImportState::PendingLink link{parent, name, get_file_key(source),
                                      client::get_time_ns(source.attributes.st_ctim),
                                      source.attributes.st_mode & S_IFMT};
  const bool has_other_names = source.attributes.st_nlink > 1;
  const Result<bool> is_first_name =
      has_other_names ? state_.claim_file(link, worker_index_) : true;
  if (!is_first_name) {
    state_.report_failure(get_source_path(*parent, name), is_first_name.error());
  }
  if (!is_first_name.value_or(false)) {
    return {};
  }
  ASSIGN_OR_RETURN(const std::optional<TargetObject> existing, find_existing(*parent, name));
  ImportState::Copy copy;
  if (existing && is_finished_copy(*existing, source) &&
      (existing->link_count <= 1 || state_.claim_existing_copy(existing->inode_id))) {
    state_.count_entry(/*is_copied=*/false);
    copy = {.inode_id = existing->inode_id, .is_reused = true};
  } else {
    ASSIGN_OR_RETURN(copy.inode_id, replace_file(*parent, name, existing, source));
  }
  if (has_other_names) {
    state_.record_copy(link, copy);
    wait_for_next_change_time(source);
  }
  return {};
}

Result<void> EntryImporter::create_links() {
  std::vector<ImportState::PendingLink> links = state_.take_links(worker_index_);
  for (ImportState::PendingLink& link : links) {
    if (!state_.get_queue().is_stopped()) {
      RETURN_IF_ERROR(replace_unconfirmed_copy(link));
    }
  }
  for (const ImportState::PendingLink& link : links) {
    if (!state_.get_queue().is_stopped()) {
      RETURN_IF_ERROR(link.is_finished ? Result<void>() : create_link(link));
      RETURN_IF_ERROR(finish_entry(*link.parent));
    }
  }
  return writer_.flush_mutations();
}

Result<void> EntryImporter::apply_deferred_accesses() {
  for (const auto& [inode_id, source] : state_.take_deferred_accesses()) {
    Result<void> result = check_source_ancestors(source.get());
    if (const std::optional<std::string> path = state_.find_difference(source->path)) {
      result =
          make_error(std::errc::permission_denied,
                     "its copy stays restricted, because the copy of {:?} is outdated or has "
                     "names that the source lacks. Remove those, or set the permissions yourself",
                     *path);
    }
    if (!result) {
      state_.report_failure(source->path, result.error());
      continue;
    }
    ASSIGN_OR_RETURN(const TargetObject directory, writer_.get_object(inode_id));
    RETURN_IF_ERROR(writer_.replace_access(inode_id, directory.access, source->access));
  }
  return {};
}

// Other file systems have the same inode numbers, so the change time must match too.
bool EntryImporter::is_mount_of(const SourceObject& source, InodeId directory_id) {
  struct statfs file_system{};
  if (source.attributes.st_ino != directory_id || !S_ISDIR(source.attributes.st_mode) ||
      fstatfs(source.descriptor.get(), &file_system) != 0 ||
      file_system.f_type != FUSE_SUPER_MAGIC) {
    return false;
  }
  struct stat attributes{};
  const Result<TargetObject> before = writer_.get_object(directory_id);
  const bool has_attributes = fstat(source.descriptor.get(), &attributes) == 0;
  const Result<TargetObject> after = writer_.get_object(directory_id);
  if (!before || !has_attributes || !after) {
    return true;
  }
  const auto [min_time_ns, max_time_ns] =
      std::minmax(before->change_time_ns, after->change_time_ns);
  const int64_t time_ns = client::get_time_ns(attributes.st_ctim);
  return min_time_ns <= time_ns && time_ns <= max_time_ns;
}

Result<void> EntryImporter::finish_entry(TargetDirectory& directory) {
  if (--directory.unfinished_count != 0) {
    return {};
  }
  if (directory.is_restricted && !directory.is_new) {
    ASSIGN_OR_RETURN(const TargetObject object, writer_.get_object(directory.inode_id));
    if (object.entry_count > directory.source_entry_count) {
      state_.record_difference(directory.source_path);
    }
  }
  if (directory.has_final_times) {
    return {};
  }
  return writer_.set_times(directory.inode_id, directory.access_time, directory.modification_time);
}

Result<std::optional<TargetObject>> EntryImporter::find_existing(const TargetDirectory& parent,
                                                                 const std::string& name) {
  if (name.empty()) {
    return writer_.get_object(parent.inode_id);
  }
  return parent.is_new ? std::nullopt : writer_.find_entry(parent.inode_id, name);
}

Result<bool> EntryImporter::prepare_name(TargetDirectory& parent, const std::string& name,
                                         const std::optional<TargetObject>& existing) {
  parent.has_final_times = false;
  const Result<void> result =
      existing ? writer_.remove_entry(parent.inode_id, name, *existing) : Result<void>();
  if (!result && result.error().code == std::errc::directory_not_empty) {
    state_.report_failure(get_source_path(parent, name),
                          {result.error().code, "its destination is a directory with entries"});
    return false;
  }
  return result.map([] { return true; });
}

Result<void> EntryImporter::update_directory_access(TargetDirectory& target,
                                                    const TargetObject& existing) {
  const std::optional<proto::Access> interim_access =
      existing.entry_count == 0 ? std::nullopt
                                : make_interim_access(existing.access, target.source->access);
  if (interim_access) {
    target.is_restricted = true;
    state_.defer_access({target.inode_id, target.source});
  }
  const proto::Access& access = interim_access ? *interim_access : target.source->access;
  RETURN_IF_ERROR(writer_.replace_access(target.inode_id, existing.access, access));
  // Otherwise another session could commit a file beneath it, and a crash could lose this change.
  return have_same_permissions(existing.access, access) ? Result<void>()
                                                        : writer_.flush_mutations();
}

// A changed file is replaced and not overwritten, because it may have other names and readers. It
// stays until the new copy is whole. A repeated import finds the temporary name of a killed one.
Result<InodeId> EntryImporter::replace_file(TargetDirectory& parent, const std::string& name,
                                            const std::optional<TargetObject>& existing,
                                            const SourceObject& source) {
  return replace_entry(parent, name, existing, [&](const std::string& new_name) {
    return copy_file(parent, name, new_name, source);
  });
}

Result<InodeId> EntryImporter::replace_entry(TargetDirectory& parent, const std::string& name,
                                             const std::optional<TargetObject>& existing,
                                             const CreateFunction& create_entry) {
  Result<InodeId> inode_id = write_entry(parent, name, existing, create_entry);
  if (inode_id) {
    return inode_id;
  }
  Error error = inode_id.error();
  if (is_name_conflict(error)) {
    error.message = fmt::format("{}: {}", kConcurrentChangeMessage, error.message);
  } else if (error.code == std::errc::too_many_links) {
    error.message = fmt::format("its copy has reached the limit of {} hard links", kMaxLinkCount);
  } else {
    return inode_id;
  }
  state_.report_failure(get_source_path(parent, name), error);
  return 0;
}

// A concurrent import may take over the temporary name, as it does that of a killed import.
Result<InodeId> EntryImporter::write_entry(TargetDirectory& parent, const std::string& name,
                                           const std::optional<TargetObject>& existing,
                                           const CreateFunction& create_entry) {
  if (!existing || existing->access.type() == proto::FILE_TYPE_DIRECTORY) {
    ASSIGN_OR_RETURN(const bool is_name_free, prepare_name(parent, name, existing));
    return is_name_free ? create_entry(name) : 0;
  }
  const std::string temporary_name =
      fmt::format(".epochfs-import-{:016x}", get_entry_position(name));
  ASSIGN_OR_RETURN(const std::optional<TargetObject> remainder,
                   find_existing(parent, temporary_name));
  ASSIGN_OR_RETURN(const bool is_name_free, prepare_name(parent, temporary_name, remainder));
  Result<InodeId> inode_id = is_name_free ? create_entry(temporary_name) : 0;
  if (inode_id && *inode_id != 0) {
    RETURN_IF_ERROR(writer_.rename_entry(parent.inode_id, temporary_name, *inode_id, name));
  }
  return inode_id;
}

Result<InodeId> EntryImporter::copy_file(const TargetDirectory& parent, const std::string& name,
                                         const std::string& copy_name, const SourceObject& source) {
  ASSIGN_OR_RETURN(
      const InodeId inode_id,
      writer_.create_object(parent.inode_id, copy_name, source.access, parent.is_set_group_id));
  absl::Cleanup remove_temporary_file = [&] {
    if (copy_name != name) {
      std::ignore = writer_.unlink_file(parent.inode_id, copy_name, inode_id);
    }
  };
  ASSIGN_OR_RETURN(const std::optional<Error> source_error,
                   copy_data(inode_id, source, *parent.source, name));
  if (source_error) {
    state_.report_failure(get_source_path(parent, name), *source_error);
    std::move(remove_temporary_file).Cancel();
    RETURN_IF_ERROR(writer_.unlink_file(parent.inode_id, copy_name, inode_id));
    return 0;
  }
  RETURN_IF_ERROR(writer_.finish_object(parent.inode_id, inode_id, source));
  std::move(remove_temporary_file).Cancel();
  state_.count_entry(/*is_copied=*/true);
  return inode_id;
}

Result<std::optional<Error>> EntryImporter::copy_data(InodeId inode_id, const SourceObject& source,
                                                      const SourceAncestor& directory,
                                                      const std::string& name) {
  if (!S_ISREG(source.attributes.st_mode)) {
    return std::nullopt;
  }
  SourceReader reader(source, buffer_);
  while (true) {
    const Result<SourceReader::Chunk> chunk = reader.read_chunk();
    if (!chunk || chunk->data.empty()) {
      return chunk ? std::nullopt : std::optional(chunk.error());
    }
    // The chunk may have been written under other permissions than those of the copy. A store to a
    // mapping, or a change within one clock tick, may keep the change time.
    const Result<void> result = check_source_access(source).and_then([&](bool has_changed) {
      return has_changed || chunk->offset != 0 || state_.is_recently_changed(source)
                 ? check_source_path(directory, name, get_link_key(source))
                 : Result<void>();
    });
    if (!result) {
      return std::optional(result.error());
    }
    if (state_.get_queue().is_stopped()) {
      return make_error(std::errc::interrupted, "the import was stopped");
    }
    RETURN_IF_ERROR(writer_.write_data(inode_id, chunk->offset, chunk->data));
    state_.count_bytes(chunk->data.size());
  }
}

// An equal size and time show only that a name is unchanged. If the names of the file did not share
// the copy already, that copy may be of another file.
Result<void> EntryImporter::replace_unconfirmed_copy(ImportState::PendingLink& link) {
  const ImportState::Copy copy = state_.find_copy(link.key);
  if (!copy.is_reused) {
    return {};
  }
  ASSIGN_OR_RETURN(const std::optional<TargetObject> existing,
                   find_existing(*link.parent, link.name));
  if (existing && existing->inode_id == copy.inode_id) {
    return {};
  }
  const std::string source_path = get_source_path(*link.parent, link.name);
  if (link.is_counted) {  // The copy was found under this name.
    state_.report_failure(source_path, {static_cast<std::errc>(ESTALE), kConcurrentChangeMessage});
    link.is_finished = true;
    return {};
  }
  const Result<SourceObject> source = open_source_path(source_path, link.type_bits);
  InodeId inode_id = 0;
  if (source &&
      link.is_same_file(get_file_key(*source), client::get_time_ns(source->attributes.st_ctim))) {
    ASSIGN_OR_RETURN(inode_id, replace_file(*link.parent, link.name, existing, *source));
    link.is_finished = true;
  }
  state_.record_copy(link, {.inode_id = inode_id});
  return {};
}

Result<void> EntryImporter::create_link(const ImportState::PendingLink& link) {
  const InodeId inode_id = state_.find_copy(link.key).inode_id;
  if (inode_id == 0) {
    state_.report_failure(get_source_path(*link.parent, link.name),
                          {std::errc::io_error, "it is a hard link to a file that failed"});
    return {};
  }
  ASSIGN_OR_RETURN(const std::optional<TargetObject> existing,
                   find_existing(*link.parent, link.name));
  if (existing && existing->inode_id == inode_id) {
    if (!link.is_counted) {
      state_.count_entry(/*is_copied=*/false);
    }
    return {};
  }
  // The data was read by another name, and possibly after this one was removed or closed.
  if (const Result<void> result =
          check_source_path(*link.parent->source, link.name, link.key.first);
      !result) {
    state_.report_failure(get_source_path(*link.parent, link.name), result.error());
    return {};
  }
  const auto create_entry = [&](const std::string& new_name) {
    return writer_.link_object(inode_id, link.parent->inode_id, new_name).map([&] {
      return inode_id;
    });
  };
  ASSIGN_OR_RETURN(const InodeId linked_id,
                   replace_entry(*link.parent, link.name, existing, create_entry));
  if (linked_id != 0 && !link.is_counted) {
    state_.count_entry(/*is_copied=*/true);
  }
  return {};
}

}  // namespace epochfs::tree_import
