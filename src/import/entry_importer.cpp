#include "import/entry_importer.h"

#include <filesystem>

#include "client/attribute_conversion.h"

namespace epochfs::tree_import {
namespace {

constexpr uint64_t kChunkBytes = kMiB;

}  // namespace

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
    RETURN_IF_ERROR(writer_.replace_access(existing->inode_id, existing->access, source.access));
  }
  state_.count_entry(target->is_new);
  return EntryGroup{target, std::make_shared<FileDescriptor>(std::move(source.descriptor))};
}

Result<void> EntryImporter::import_file(const std::shared_ptr<TargetDirectory>& parent,
                                        const std::string& name, const SourceObject& source) {
  const ImportState::LinkKey key{source.attributes.st_dev, source.attributes.st_ino};
  const bool has_other_names = source.attributes.st_nlink > 1;
  if (has_other_names && !state_.claim_file({parent, name, key}, worker_index_)) {
    return {};
  }
  ASSIGN_OR_RETURN(const InodeId inode_id, copy_file(*parent, name, source));
  if (has_other_names) {
    state_.record_copy(key, inode_id);
  }
  return {};
}

Result<void> EntryImporter::create_links() {
  for (const ImportState::PendingLink& link : state_.take_links(worker_index_)) {
    if (state_.get_queue().is_stopped()) {
      break;
    }
    RETURN_IF_ERROR(create_link(link));
    RETURN_IF_ERROR(finish_entry(*link.parent));
  }
  return {};
}

Result<void> EntryImporter::finish_entry(TargetDirectory& directory) {
  if (--directory.unfinished_count != 0 || directory.has_final_times) {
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

// A changed file is replaced and not overwritten, because it may have other names and readers.
Result<InodeId> EntryImporter::copy_file(TargetDirectory& parent, const std::string& name,
                                         const SourceObject& source) {
  ASSIGN_OR_RETURN(const std::optional<TargetObject> existing, find_existing(parent, name));
  if (existing && is_finished_copy(*existing, source)) {
    state_.count_entry(/*is_copied=*/false);
    return existing->inode_id;
  }
  ASSIGN_OR_RETURN(const bool is_name_free, prepare_name(parent, name, existing));
  if (!is_name_free) {
    return 0;
  }
  ASSIGN_OR_RETURN(
      const InodeId inode_id,
      writer_.create_object(parent.inode_id, name, source.access, parent.is_set_group_id));
  ASSIGN_OR_RETURN(const std::optional<Error> source_error, copy_data(inode_id, source));
  if (source_error) {
    state_.report_failure(get_source_path(parent, name), *source_error);
    RETURN_IF_ERROR(writer_.remove_entry(parent.inode_id, name, {.access = source.access}));
    return 0;
  }
  RETURN_IF_ERROR(writer_.finish_object(inode_id, source));
  state_.count_entry(/*is_copied=*/true);
  return inode_id;
}

Result<std::optional<Error>> EntryImporter::copy_data(InodeId inode_id,
                                                      const SourceObject& source) {
  if (!S_ISREG(source.attributes.st_mode)) {
    return std::nullopt;
  }
  SourceReader reader(source, buffer_);
  while (true) {
    const Result<SourceReader::Chunk> chunk = reader.read_chunk();
    if (!chunk || chunk->data.empty()) {
      return chunk ? std::nullopt : std::optional(chunk.error());
    }
    if (state_.get_queue().is_stopped()) {
      return make_error(std::errc::interrupted, "the import was stopped");
    }
    RETURN_IF_ERROR(writer_.write_data(inode_id, chunk->offset, chunk->data));
    state_.count_bytes(chunk->data.size());
  }
}

Result<void> EntryImporter::create_link(const ImportState::PendingLink& link) {
  const InodeId inode_id = state_.find_copy(link.key);
  if (inode_id == 0) {
    state_.report_failure(get_source_path(*link.parent, link.name),
                          {std::errc::io_error, "it is a hard link to a file that failed"});
    return {};
  }
  ASSIGN_OR_RETURN(const std::optional<TargetObject> existing,
                   find_existing(*link.parent, link.name));
  if (existing && existing->inode_id == inode_id) {
    state_.count_entry(/*is_copied=*/false);
    return {};
  }
  ASSIGN_OR_RETURN(const bool is_name_free, prepare_name(*link.parent, link.name, existing));
  if (is_name_free) {
    RETURN_IF_ERROR(writer_.link_object(inode_id, link.parent->inode_id, link.name));
    state_.count_entry(/*is_copied=*/true);
  }
  return {};
}

}  // namespace epochfs::tree_import
