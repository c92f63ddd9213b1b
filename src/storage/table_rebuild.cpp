#include "storage/table_rebuild.h"

#include <google/protobuf/io/coded_stream.h>
#include <rocksdb/db.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "storage/binary_struct.h"
#include "storage/file.h"
#include "storage/table_format.h"

namespace epochfs::storage {
namespace {

using Entries = std::vector<std::pair<std::string, std::string>>;

constexpr size_t kRestartInterval = 16;

struct DataBlock {
  uint64_t offset = 0;
  uint64_t size_bytes = 0;  // Without the trailer.
  uint64_t entry_count = 0;
  std::string first_key;  // Both are internal keys.
  std::string last_key;
};

std::string_view get_user_key(std::string_view internal_key) {
  return internal_key.substr(0, internal_key.size() - kSequenceBytes);
}

// Returns nothing unless an intact data block starts at `offset`.
std::optional<DataBlock> parse_data_block(std::string_view table, uint64_t offset) {
  const std::string_view bytes = table.substr(offset, INT32_MAX);
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(bytes.data()),
                                               static_cast<int>(bytes.size()));
  DataBlock block{.offset = offset};
  for (;; ++block.entry_count) {
    block.size_bytes = input.CurrentPosition();
    int shared_bytes = 0;
    int suffix_bytes = 0;
    int value_bytes = 0;
    std::string suffix;
    if (!input.ReadVarintSizeAsInt(&shared_bytes) || !input.ReadVarintSizeAsInt(&suffix_bytes) ||
        !input.ReadVarintSizeAsInt(&value_bytes) || !input.ReadString(&suffix, suffix_bytes) ||
        !input.Skip(value_bytes)) {
      return std::nullopt;
    }
    std::string key = block.last_key.substr(0, shared_bytes) + suffix;
    // The restart array begins with the offset 0, which parses as an empty key.
    if (key.size() < kSequenceBytes) {
      break;
    }
    if (block.entry_count == 0) {
      block.first_key = key;
    }
    block.last_key = std::move(key);
  }
  const uint64_t restart_count = (block.entry_count + kRestartInterval - 1) / kRestartInterval;
  block.size_bytes += (restart_count + 1) * sizeof(uint32_t);
  if (block.entry_count == 0 || block.size_bytes > bytes.size() ||
      bytes.substr(block.size_bytes, kTrailerBytes) !=
          encode_trailer(bytes.substr(0, block.size_bytes))) {
    return std::nullopt;
  }
  return block;
}

// Appends a block with `entries`, which are ascending, and returns its handle.
BlockHandle append_block(std::string& table, const Entries& entries) {
  std::string block;
  std::string restart_array(sizeof(uint32_t), '\0');
  std::string_view previous_key;
  for (size_t index = 0; index < entries.size(); ++index) {
    const auto& [key, value] = entries[index];
    if (index != 0 && index % kRestartInterval == 0) {
      restart_array.append(get_struct_bytes(static_cast<uint32_t>(block.size())));
      previous_key = {};
    }
    const size_t shared_bytes = std::ranges::mismatch(key, previous_key).in1 - key.begin();
    block.append(encode_varint(shared_bytes)).append(encode_varint(key.size() - shared_bytes));
    block.append(encode_varint(value.size())).append(key, shared_bytes).append(value);
    previous_key = key;
  }
  block.append(restart_array);
  block.append(get_struct_bytes(static_cast<uint32_t>(restart_array.size() / sizeof(uint32_t))));
  const BlockHandle handle{table.size(), block.size()};
  table.append(block).append(encode_trailer(block));
  return handle;
}

// Returns the data blocks of `table` with new metadata. That has no filter, which leaves room to
// keep the size that the manifest records.
Result<std::string> replace_metadata(const std::string& table,
                                     const std::vector<DataBlock>& blocks) {
  const bool has_user_keys =
      std::ranges::adjacent_find(blocks, [](const DataBlock& left, const DataBlock& right) {
        return get_user_key(left.last_key) == get_user_key(right.first_key);
      }) == blocks.end();
  Entries index;
  uint64_t entry_count = 0;
  for (const DataBlock& block : blocks) {
    index.emplace_back(has_user_keys ? get_user_key(block.last_key) : block.last_key,
                       encode_block_handle({block.offset, block.size_bytes}));
    entry_count += block.entry_count;
  }
  const uint64_t data_bytes = blocks.back().offset + blocks.back().size_bytes + kTrailerBytes;
  std::string rebuilt = table.substr(0, data_bytes);
  const BlockHandle index_handle = append_block(rebuilt, index);
  const BlockHandle properties_handle = append_block(
      rebuilt, {{"rocksdb.data.size", encode_varint(data_bytes)},
                {"rocksdb.index.key.is.user.key", encode_varint(has_user_keys ? 1 : 0)},
                {"rocksdb.num.entries", encode_varint(entry_count)},
                {"rocksdb.raw.value.size", encode_varint(data_bytes)}});
  const std::string footer = encode_footer(
      append_block(rebuilt, {{"rocksdb.properties", encode_block_handle(properties_handle)}}),
      index_handle);
  if (rebuilt.size() + kFooterBytes > table.size()) {
    return make_error(std::errc::file_too_large, "the new index exceeds size_bytes={}",
                      table.size());
  }
  rebuilt.resize(table.size() - kFooterBytes);
  return rebuilt.append(footer);
}

Result<std::string> build_replacement(const LiveFile& file) {
  ASSIGN_OR_RETURN(const ReadablePages content, read_readable_pages(file.path));
  const std::string& table = content.bytes;
  if (table.size() != file.size_bytes || table.size() < kFooterBytes ||
      has_later_format(std::string_view(table).substr(table.size() - kFooterBytes))) {
    return make_error(std::errc::not_supported, "its size or format version is unexpected");
  }
  std::vector<DataBlock> blocks;
  uint64_t offset = 0;
  while (std::optional<DataBlock> block = parse_data_block(table, offset)) {
    offset += block->size_bytes + kTrailerBytes;
    blocks.push_back(std::move(*block));
  }
  if (blocks.empty() || get_user_key(blocks.front().first_key) != file.interval.begin ||
      std::string(get_user_key(blocks.back().last_key)) + '\0' != file.interval.end ||
      table.find("rocksdb.range_del", offset) != std::string::npos) {
    return make_error(kDamageErrorCode, "it has records after the intact blocks, at offset={}",
                      offset);
  }
  ASSIGN_OR_RETURN(std::string rebuilt, replace_metadata(table, blocks));
  if (rebuilt == table) {
    return make_error(kDamageErrorCode, "it is rebuilt already");
  }
  return rebuilt;
}

Result<void> rebuild_table(const LiveFile& file) {
  ASSIGN_OR_RETURN(const std::string rebuilt, build_replacement(file));
  // A copy of the store may share the file through a hard link.
  const std::filesystem::path new_path = file.path.parent_path() / "rebuilt-table";
  RETURN_IF_ERROR(write_file_durably(new_path, rebuilt));
  return rename_durably(new_path, file.path);
}

std::vector<LiveFile> list_tables(const std::filesystem::path& directory,
                                  const rocksdb::Options& options) {
  rocksdb::DB* handle = nullptr;
  if (!rocksdb::DB::OpenForReadOnly(options, directory, &handle).ok()) {
    return {};
  }
  std::vector<LiveFile> files = list_live_files(*std::unique_ptr<rocksdb::DB>(handle));
  std::erase_if(files, [](const LiveFile& file) { return !file.is_table(); });
  return files;
}

}  // namespace

bool can_rebuild_table(const LiveFile& file) {
  return file.is_table() && build_replacement(file).has_value();
}

bool rebuild_damaged_tables(const std::filesystem::path& directory, rocksdb::Options options) {
  options.paranoid_checks = false;
  bool has_rebuilt_table = false;
  for (const LiveFile& file : list_tables(directory, options)) {
    const std::string path = file.path;
    const auto blocks = TableFile::open_path(path).and_then(&TableFile::list_data_blocks);
    if (blocks ||
        (blocks.error().code != kDamageErrorCode && blocks.error().code != std::errc::io_error)) {
      continue;
    }
    if (const Result<void> result = rebuild_table(file); result) {
      PROBE("storage.table_rebuilt");
      spdlog::error("rebuilt the damaged metadata of the table path={:?}: {}", path,
                    blocks.error().message);
      has_rebuilt_table = true;
    } else {
      spdlog::error("cannot rebuild the table path={:?}: {}", path, result.error().message);
    }
  }
  return has_rebuilt_table;
}

}  // namespace epochfs::storage
