#include "admin/epoch_export.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <google/protobuf/util/message_differencer.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>
#include <vector>

#include "admin/change_path_resolver.h"
#include "model/block_set.h"
#include "model/data_version.h"
#include "model/file_allocation.h"
#include "model/limits.h"
#include "storage/file.h"

namespace epochfs::admin {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr uint64_t kChunkBlockCount = kMiB / kBlockBytes;

bool has_new_content(const proto::ObjectChange& change, Sequence first_sequence) {
  // Nothing else in a change shows that it has extended the file.
  const DataVersion data_version = get_data_version(change.status());
  const bool has_new_data_version =
      change.status().size_bytes() != 0 &&
      data_version.session_id == change.status().version().session_id() &&
      data_version.sequence >= first_sequence;
  const bool is_new_file =
      !change.has_expected_version() && change.access().type() == proto::FILE_TYPE_REGULAR;
  const bool is_deleted = change.has_access() && change.access().parent_ids().empty();
  return !is_deleted && (is_new_file || has_new_data_version || change.has_truncation_offset() ||
                         !change.writes().empty() || !change.punched_blocks().empty());
}

// As offset and length. They precede the writes.
json list_erased_ranges(const proto::ObjectChange& change) {
  json ranges = json::array();
  const auto add_range = [&](uint64_t offset, uint64_t end_offset) {
    end_offset = std::min(end_offset, change.status().size_bytes());
    if (offset < end_offset) {
      ranges.push_back({offset, end_offset - offset});
    }
  };
  for (int index = 0; index < get_run_count(change.punched_blocks()); ++index) {
    const BlockRun run = get_run(change.punched_blocks(), index);
    add_range(run.begin * kBlockBytes, run.end * kBlockBytes);
  }
  if (change.has_truncation_offset()) {
    add_range(change.truncation_offset(), UINT64_MAX);
  }
  return ranges;
}

Result<client::InodeView> get_base_attributes(client::Operation& operation,
                                              const proto::ObjectChange& change) {
  ASSIGN_OR_RETURN(const client::InodeView view, operation.get_attributes(change.inode_id()));
  if (!google::protobuf::util::MessageDifferencer::Equals(view.status->version(),
                                                          change.expected_version())) {
    return make_error(static_cast<std::errc>(ESTALE), "the file has another version");
  }
  return view;
}

// Finds the holes of the file version that a change modifies. Its status lists only kMaxHoleCount.
class HoleScanner {
 public:
  HoleScanner(AdminConnection& connection, const proto::ObjectChange& change)
      : connection_(connection), change_(change) {}

  // Returns the first offset from `offset` on that may have data, or at least `end_offset` or the
  // size of the file. `offset` must not decrease between calls.
  uint64_t skip_holes(uint64_t offset, uint64_t end_offset) {
    while (offset < std::min(end_offset, size_bytes_)) {
      const uint64_t index = offset / kBlockBytes;
      if (index >= end_index_ && !list_blocks(index)) {
        break;
      }
      if (const auto next = std::ranges::lower_bound(stored_indexes_, index);
          next != stored_indexes_.end()) {
        return std::max(offset, *next * kBlockBytes);
      }
      offset = end_index_ * kBlockBytes;
    }
    return offset;
  }

 private:
  static constexpr uint32_t kMinBlockCount = kMaxReadBytes / kBlockBytes;
  // Bounds the work of a request whose range is full of short blocks.
  static constexpr uint32_t kMaxBlockCount = 32768;

  // Adapts the size of the range to the density of the file.
  Result<void> list_blocks(uint64_t first_index) {
    std::vector<uint64_t> indexes;
    // The attempts before and after the request both check the version.
    Result<void> result =
        connection_.run_operation([&](client::Operation& operation) -> Result<void> {
          ASSIGN_OR_RETURN(const client::InodeView view, get_base_attributes(operation, change_));
          size_bytes_ = view.get_size_bytes();
          first_index = find_block(view.status->holes(), first_index, false);
          ASSIGN_OR_RETURN(
              indexes, operation.list_stored_blocks(change_.inode_id(), first_index, block_count_));
          return {};
        });
    if (!result) {
      block_count_ = kMinBlockCount;
      return result;
    }
    stored_indexes_ = std::move(indexes);
    end_index_ = first_index + block_count_;
    if (stored_indexes_.size() < kMinBlockCount / 2 && block_count_ < kMaxBlockCount) {
      block_count_ *= 2;
    }
    return {};
  }

  AdminConnection& connection_;
  const proto::ObjectChange& change_;
  std::vector<uint64_t> stored_indexes_;  // Of the latest range, which ends at `end_index_`.
  uint64_t end_index_ = 0;
  uint64_t size_bytes_ = UINT64_MAX;       // Of the committed file, once it is known.
  uint32_t block_count_ = kMinBlockCount;  // Of the next range.
};

struct DataChunk {
  uint64_t offset = 0;
  std::string data;  // Empty at the end of the file.
};

// Reads the next committed data from `offset` on that `change` has not erased. Fails if the file no
// longer has the version that `change` modifies.
Result<DataChunk> read_base_chunk(client::Operation& operation, const proto::ObjectChange& change,
                                  uint64_t offset, uint64_t base_bytes) {
  ASSIGN_OR_RETURN(const client::InodeView view, get_base_attributes(operation, change));
  const BlockSet& punched_blocks = change.punched_blocks();
  for (uint64_t previous = UINT64_MAX; std::exchange(previous, offset) != offset;) {
    offset =
        std::max(offset, find_block(punched_blocks, offset / kBlockBytes, false) * kBlockBytes);
    offset = find_data_offset(*view.status, offset).value_or(base_bytes);
    if (offset >= base_bytes) {
      return DataChunk{.offset = base_bytes};
    }
  }
  const uint64_t block_index = offset / kBlockBytes;
  const uint64_t end_index =
      std::min(find_block(punched_blocks, block_index, true), block_index + kChunkBlockCount);
  const uint64_t end_offset =
      std::min({base_bytes, end_index * kBlockBytes,
                find_hole_offset(*view.status, offset).value_or(base_bytes)});
  ASSIGN_OR_RETURN(std::string data,
                   operation.read_data(change.inode_id(), offset, end_offset - offset));
  return DataChunk{offset, std::move(data)};
}

json describe_access(const proto::Access& access) {
  json description = {{"type", proto::FileType_Name(access.type())},
                      {"mode", fmt::format("{:04o}", access.mode())},
                      {"user_id", access.user_id()},
                      {"group_id", access.group_id()}};
  if (access.type() == proto::FILE_TYPE_SYMLINK) {
    description["symlink_target"] = absl::CEscape(access.symlink_target());
  }
  if (access.type() == proto::FILE_TYPE_CHARACTER_DEVICE ||
      access.type() == proto::FILE_TYPE_BLOCK_DEVICE) {
    description["device_major"] = major(access.device_number());
    description["device_minor"] = minor(access.device_number());
  }
  for (const proto::ExtendedAttribute& attribute : access.extended_attributes()) {
    description["extended_attributes"][absl::CEscape(attribute.name())] =
        absl::CEscape(attribute.value());
  }
  return description;
}

// Writes each range at its offset, or if `is_packed`, directly after the previous range.
struct ContentWriter {
  Result<void> write_range(uint64_t offset, std::string_view data) {
    RETURN_IF_ERROR(file.write_range(is_packed ? written_bytes : offset, data));
    written_bytes += data.size();
    written_ranges.emplace_back(offset, data.size());
    return {};
  }

  Result<void> erase_content() {
    written_bytes = 0;
    written_ranges.clear();
    return file.truncate_to(0);
  }

  storage::File file;
  bool is_packed = false;
  uint64_t written_bytes = 0;
  std::vector<std::pair<uint64_t, uint64_t>> written_ranges;  // As offset and length.
};

class ChangeExporter {
 public:
  ChangeExporter(AdminConnection& connection, const proto::ChangeSet& changes, fs::path directory)
      : connection_(connection),
        reader_(connection),
        paths_(reader_, changes),
        first_sequence_(changes.first_sequence()),
        directory_(std::move(directory)) {}

  Result<void> export_change(const proto::ObjectChange& change) {
    const fs::path path = paths_.resolve_path(change.inode_id());
    json description = {{"path", absl::CEscape(path.string())},
                        {"inode_id", change.inode_id()},
                        {"is_created", !change.has_expected_version()},
                        {"size_bytes", change.status().size_bytes()},
                        {"modification_time_ns", change.status().modification_time_ns()}};
    if (change.has_access()) {
      description["is_deleted"] = change.access().parent_ids().empty();
      description.update(describe_access(change.access()));
    }
    for (const proto::EntryChange& entry : change.entries()) {
      description["entries"][absl::CEscape(entry.name())] =
          entry.child_id() == 0 ? json() : json(entry.child_id());
    }
    if (has_new_content(change, first_sequence_)) {
      RETURN_IF_ERROR(export_content(change, path, description));
    }
    manifest_ += description.dump() + '\n';
    ++summary_.change_count;
    return {};
  }

  Result<ExportSummary> write_manifest() {
    RETURN_IF_ERROR(storage::write_file_durably(directory_ / "changes.jsonl", manifest_));
    summary_.read_error = reader_.get_transient_error();
    return summary_;
  }

 private:
  Result<void> export_content(const proto::ObjectChange& change, const fs::path& path,
                              json& description) {
    const fs::path temporary_path = directory_ / "content.tmp";
    ASSIGN_OR_RETURN(storage::File file,
                     storage::File::open_path(temporary_path, O_WRONLY | O_CREAT | O_EXCL));
    const uint64_t size_bytes = change.status().size_bytes();
    const Result<void> resize_result = file.truncate_to(size_bytes);
    if (!resize_result && resize_result.error().code != std::errc::file_too_large) {
      return tl::unexpected(resize_result.error());
    }
    ContentWriter writer{.file = std::move(file), .is_packed = !resize_result};
    ASSIGN_OR_RETURN(const bool has_base_content, copy_base_content(change, writer));
    if (!has_base_content) {
      RETURN_IF_ERROR(writer.erase_content());
      description["erased_ranges"] = list_erased_ranges(change);
    } else if (writer.is_packed) {
      description["erased_ranges"].push_back({0, size_bytes});
    }
    for (const proto::DataWrite& write : change.writes()) {
      RETURN_IF_ERROR(writer.write_range(write.offset(), write.data()));
    }
    if (!writer.is_packed) {
      RETURN_IF_ERROR(writer.file.truncate_to(size_bytes));
    }
    const bool is_complete = has_base_content && !writer.is_packed;
    if (!is_complete && !writer.written_ranges.empty()) {
      description["written_ranges"] = writer.written_ranges;
    }
    ++(is_complete ? summary_.complete_file_count : summary_.partial_file_count);

    const char* const incomplete_tree = writer.is_packed ? "packed" : "partial";
    const fs::path tree = is_complete ? "files" : incomplete_tree;
    // The path may be too long, or be taken by an object that had this name at another time.
    for (const fs::path& target :
         {tree / path, tree / fmt::format("inode-{}", change.inode_id())}) {
      std::error_code error;
      fs::create_directories((directory_ / target).parent_path(), error);
      if (::renameat2(AT_FDCWD, temporary_path.c_str(), AT_FDCWD, (directory_ / target).c_str(),
                      RENAME_NOREPLACE) == 0) {
        description["content"] = absl::CEscape(target.string());
        return {};
      }
    }
    return make_system_error(fmt::format("cannot export path={:?}", path.string()));
  }

  // Returns false if the committed content cannot be read. An error concerns `writer`.
  Result<bool> copy_base_content(const proto::ObjectChange& change, ContentWriter& writer) {
    uint64_t base_bytes = change.has_expected_version() ? change.status().size_bytes() : 0;
    if (change.has_truncation_offset()) {
      base_bytes = std::min(base_bytes, change.truncation_offset());
    }
    HoleScanner scanner(connection_, change);
    bool has_zero_chunk = false;
    for (uint64_t offset = 0; offset < base_bytes;) {
      DataChunk chunk;
      const Result<void> result =
          reader_.run_read([&](client::Operation& operation) -> Result<void> {
            ASSIGN_OR_RETURN(chunk, read_base_chunk(operation, change, offset, base_bytes));
            return {};
          });
      if (!result) {
        return false;
      }
      if (chunk.data.find_first_not_of('\0') != std::string::npos) {
        RETURN_IF_ERROR(writer.write_range(chunk.offset, chunk.data));
      } else {
        has_zero_chunk = true;
      }
      offset = chunk.offset + chunk.data.size();
      if (has_zero_chunk) {
        offset = scanner.skip_holes(offset, base_bytes);
      }
    }
    return true;
  }

  AdminConnection& connection_;
  CommittedStateReader reader_;
  ChangePathResolver paths_;
  Sequence first_sequence_;
  fs::path directory_;
  std::string manifest_;
  ExportSummary summary_;
};

}  // namespace

Result<ExportSummary> export_changes(AdminConnection& connection, const proto::ChangeSet& changes,
                                     const fs::path& output_directory) {
  ChangeExporter exporter(connection, changes, output_directory);
  for (const proto::ObjectChange& change : changes.objects()) {
    RETURN_IF_ERROR(exporter.export_change(change));
  }
  // The administrator may discard the only other copy next.
  ASSIGN_OR_RETURN(const storage::File directory,
                   storage::File::open_path(output_directory, O_RDONLY | O_DIRECTORY));
  RETURN_IF_ERROR(directory.sync_file_system());
  return exporter.write_manifest();
}

}  // namespace epochfs::admin
