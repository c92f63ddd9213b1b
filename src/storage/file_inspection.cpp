#include "storage/file_inspection.h"

#include <fcntl.h>
#include <rocksdb/sst_file_reader.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <boost/crc.hpp>
#include <functional>
#include <optional>
#include <string_view>
#include <utility>

#include "base/probe.h"
#include "base/units.h"
#include "storage/binary_struct.h"
#include "storage/file.h"
#include "storage/rocksdb_database.h"

namespace epochfs::storage {
namespace {

using Path = std::filesystem::path;

constexpr std::string_view kManifestPrefix = "MANIFEST-";
// No record of a manifest crosses a multiple of this size.
constexpr size_t kManifestBlockBytes = 32 * kKiB;
constexpr size_t kRecordHeaderBytes = 7;  // A checksum, a length and a type.
constexpr size_t kRecordTypeOffset = 6;
constexpr uint32_t kBlobMagicNumber = 2395959;

// The checksum of RocksDB's manifests and blob files.
uint32_t compute_masked_crc(std::string_view bytes) {
  boost::crc_optimal<32, 0x1edc6f41, UINT32_MAX, UINT32_MAX, true, true> crc;
  crc.process_bytes(bytes.data(), bytes.size());
  return std::rotr(static_cast<uint32_t>(crc.checksum()), 15) + 0xa282ead8;
}

// Other errors, such as a lack of file descriptors, say nothing about the file.
bool is_damage_error(const Error& error) {
  return error.code == kDamageErrorCode || error.code == std::errc::io_error ||
         error.code == std::errc::no_such_file_or_directory;
}

Result<File> open_uncached_file(const Path& path) {
  ASSIGN_OR_RETURN(File file, File::open_path(path, O_RDONLY));
  RETURN_IF_ERROR(file.evict_cached_pages());
  return file;
}

Result<File> open_immutable_file(const LiveFile& live_file) {
  ASSIGN_OR_RETURN(File file, open_uncached_file(live_file.path));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, file.get_size());
  if (size_bytes != live_file.size_bytes) {
    return make_error(kDamageErrorCode, "it has size_bytes={}, expected {}", size_bytes,
                      live_file.size_bytes);
  }
  return file;
}

// Releases up to 0.3.0 write the format of the RocksDB that they run with.
Result<void> verify_table_of_later_format(const Path& path, const rocksdb::Options& options) {
  rocksdb::SstFileReader table(options);
  rocksdb::Status status = table.Open(path);
  if (status.ok()) {
    status = table.VerifyChecksum();
  }
  return status.ok() ? Result<void>() : make_error(kDamageErrorCode, "{}", status.ToString());
}

Result<void> inspect_table(const LiveFile& file, const rocksdb::Options& options,
                           FileDamage& damage) {
  RETURN_IF_ERROR(open_immutable_file(file));
  const Result<TableFile> table = TableFile::open_path(file.path);
  if (!table) {
    return table.error().code == std::errc::not_supported
               ? verify_table_of_later_format(file.path, options)
               : tl::unexpected(table.error());
  }
  ASSIGN_OR_RETURN(std::vector<DataBlockRange> blocks, table->list_data_blocks());
  for (DataBlockRange& block : blocks) {
    const Result<std::string> bytes = table->read_block(block.handle);
    if (bytes) {
      continue;
    }
    if (!is_damage_error(bytes.error()) || !encode_empty_block(block.handle.size_bytes)) {
      return tl::unexpected(bytes.error());
    }
    block.interval = {std::max(block.interval.begin, file.interval.begin),
                      std::min(block.interval.end, file.interval.end)};
    damage.blocks.push_back(std::move(block));
  }
  return {};
}

// The header and the footer follow from the manifest. Damage in either would make all values of the
// file unreadable once RocksDB opens it again.
Result<void> inspect_blob_file(const LiveFile& live_file, FileDamage& damage) {
  constexpr uint32_t kVersion = 1;
  constexpr size_t kHeaderBytes = 30;
  constexpr size_t kFooterFieldBytes = 28;
  std::string header(get_struct_bytes(kBlobMagicNumber));
  header.append(get_struct_bytes(kVersion)).resize(kHeaderBytes);
  std::string footer(get_struct_bytes(kBlobMagicNumber));
  footer.append(get_struct_bytes(live_file.blob_count)).resize(kFooterFieldBytes);
  const uint32_t checksum = compute_masked_crc(footer);
  footer.append(get_struct_bytes(checksum));
  ASSIGN_OR_RETURN(const File file, open_immutable_file(live_file));
  for (const auto& [offset, expected_bytes] :
       {std::pair(uint64_t{0}, header), {live_file.size_bytes - footer.size(), footer}}) {
    ASSIGN_OR_RETURN(const std::string bytes, file.read_range(offset, expected_bytes.size()));
    if (bytes == expected_bytes) {
      continue;
    }
    const auto write_bytes = [offset, &expected_bytes](const File& target) {
      return target.write_range(offset, expected_bytes).and_then([&] {
        return target.sync_data();
      });
    };
    if (const auto result = File::open_path(live_file.path, O_WRONLY).and_then(write_bytes);
        !result) {
      return make_error(kDamageErrorCode, "cannot rewrite the damaged bytes at offset={}: {}",
                        offset, result.error().message);
    }
    PROBE("storage.blob_metadata_rewritten");
    spdlog::error("rebuilt the damaged metadata of the blob file path={:?} at offset={}",
                  live_file.path.string(), offset);
    damage.is_rewritten = true;
  }
  return {};
}

bool has_record_checksum(std::string_view record) {
  return record.size() >= kRecordHeaderBytes &&
         decode_struct<uint32_t>(record) == compute_masked_crc(record.substr(kRecordTypeOffset));
}

// Returns the size of the intact record at `offset`, or 0.
size_t get_record_bytes(std::string_view manifest, size_t offset) {
  const std::string_view rest =
      manifest.substr(offset, kManifestBlockBytes - (offset % kManifestBlockBytes));
  constexpr char kLastRecordType = 4;
  if (rest.size() < kRecordHeaderBytes || rest[kRecordTypeOffset] < 1 ||
      rest[kRecordTypeOffset] > kLastRecordType) {
    return 0;
  }
  const size_t size_bytes = kRecordHeaderBytes + decode_struct<uint16_t>(rest.substr(4));
  return size_bytes <= rest.size() && has_record_checksum(rest.substr(0, size_bytes)) ? size_bytes
                                                                                      : 0;
}

Result<std::string> read_uncached_file(const Path& path) {
  RETURN_IF_ERROR(open_uncached_file(path));
  return read_file(path);
}

uint64_t get_manifest_number(std::string_view name) {
  return parse_labeled_number(name, kManifestPrefix).value_or(0);
}

// The database may be appending a record, or switching to a later manifest.
Result<void> inspect_manifest(const LiveFile& file) {
  ASSIGN_OR_RETURN(const std::string manifest, read_uncached_file(file.path));
  if (const size_t offset = get_intact_manifest_bytes(manifest); offset < file.size_bytes) {
    return make_error(kDamageErrorCode, "the record at offset={} is damaged", offset);
  }
  const Path directory = file.path.parent_path();
  ASSIGN_OR_RETURN(std::string current, read_uncached_file(directory / "CURRENT"));
  const uint64_t number = get_manifest_number(current);
  if (number < file.number || current != fmt::format("{}{:06}\n", kManifestPrefix, number)) {
    return make_error(kDamageErrorCode, "the file CURRENT has content={:?}", current);
  }
  current.pop_back();
  RETURN_IF_ERROR(File::open_path(directory / current, O_RDONLY));
  return {};
}

}  // namespace

std::vector<LiveFile> list_live_files(rocksdb::DB& database) {
  const Path directory = database.GetName();
  rocksdb::ColumnFamilyMetaData metadata;
  database.GetColumnFamilyMetaData(&metadata);
  std::vector<LiveFile> files = {get_manifest(database)};
  for (const rocksdb::LevelMetaData& level : metadata.levels) {
    for (const rocksdb::SstFileMetaData& table : level.files) {
      files.push_back({.path = directory / Path(table.name).filename(),
                       .number = table.file_number,
                       .size_bytes = table.size,
                       .interval = {table.smallestkey, table.largestkey + '\0'}});
    }
  }
  for (const rocksdb::BlobMetaData& blob_file : metadata.blob_files) {
    files.push_back({.path = directory / Path(blob_file.blob_file_name).filename(),
                     .number = blob_file.blob_file_number,
                     .size_bytes = blob_file.blob_file_size,
                     .blob_count = blob_file.total_blob_count});
  }
  std::ranges::sort(files, std::greater(), &LiveFile::number);
  return files;
}

LiveFile get_manifest(rocksdb::DB& database) {
  std::vector<std::string> names;
  LiveFile manifest;
  const rocksdb::Status status =
      database.GetLiveFiles(names, &manifest.size_bytes, /*flush_memtable=*/false);
  const auto name = std::ranges::find_if(names, get_manifest_number);
  CHECK(name != names.end(), "RocksDB directory={:?} lists no manifest: {}", database.GetName(),
        status.ToString());
  manifest.path = database.GetName() / Path(*name).filename();
  manifest.number = get_manifest_number(*name);
  return manifest;
}

size_t get_intact_manifest_bytes(std::string_view manifest, size_t offset) {
  while (offset < manifest.size()) {
    const size_t rest_bytes = kManifestBlockBytes - (offset % kManifestBlockBytes);
    const size_t size_bytes =
        rest_bytes < kRecordHeaderBytes ? rest_bytes : get_record_bytes(manifest, offset);
    if (size_bytes == 0) {
      return offset;
    }
    offset += size_bytes;
  }
  return manifest.size();
}

FileDamage inspect_file(const LiveFile& file, const rocksdb::Options& options) {
  FileDamage damage;
  Result<void> result;
  if (file.is_table()) {
    result = inspect_table(file, options, damage);
  } else {
    result = file.is_blob_file() ? inspect_blob_file(file, damage) : inspect_manifest(file);
  }
  if (!result) {
    CHECK(is_damage_error(result.error()), "storage failed: {}", result.error().message);
    return {.error_message = result.error().message};
  }
  return damage;
}

Result<void> verify_closed_manifest(const Path& directory, const std::string& synced_name,
                                    uint64_t synced_bytes) {
  ASSIGN_OR_RETURN(const std::string current, read_file(directory / "CURRENT"));
  const uint64_t number = get_manifest_number(current);
  const Path path = directory / fmt::format("{}{:06}", kManifestPrefix, number);
  ASSIGN_OR_RETURN(const bool exists, check_existence(path));
  if (!exists || number < get_manifest_number(synced_name)) {
    return make_error(kDamageErrorCode, "CURRENT in directory={:?} has content={:?}",
                      directory.string(), current);
  }
  ASSIGN_OR_RETURN(const std::string manifest, read_file(path));
  const size_t intact_bytes = get_intact_manifest_bytes(manifest);
  // A torn write is at the end, and leaves no complete record.
  bool is_damaged = (path.filename() == synced_name && intact_bytes < synced_bytes) ||
                    has_record_checksum(std::string_view(manifest).substr(intact_bytes));
  for (size_t offset = intact_bytes; !is_damaged && offset < manifest.size(); ++offset) {
    is_damaged = get_record_bytes(manifest, offset) != 0;
  }
  if (is_damaged) {
    return make_error(kDamageErrorCode, "the record at offset={} of path={:?} is damaged",
                      intact_bytes, path.string());
  }
  return {};
}

}  // namespace epochfs::storage
