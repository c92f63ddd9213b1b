#include "storage/rocksdb_damage.h"

#include <absl/functional/function_ref.h>
#include <fcntl.h>
#include <rocksdb/sst_file_reader.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <algorithm>
#include <filesystem>
#include <memory>
#include <set>
#include <vector>

#include "base/probe.h"
#include "base/units.h"
#include "storage/binary_struct.h"
#include "storage/file.h"
#include "storage/rocksdb_database.h"

namespace epochfs::storage {
namespace {

// Exceeds the length of every key.
constexpr size_t kMaxKeyBytes = 2 * kKiB;

// Returns the greatest string for which `predicate` holds. It must hold for all smaller strings.
std::string find_last_key(absl::FunctionRef<bool(const std::string&)> predicate) {
  std::string key;
  while (key.size() < kMaxKeyBytes && key < kKeyLimit && predicate(key + '\0')) {
    unsigned byte = 0;
    for (unsigned bit = 0x80; bit != 0; bit /= 2) {
      byte |= predicate(key + static_cast<char>(byte | bit)) ? bit : 0;
    }
    key.push_back(static_cast<char>(byte));
  }
  return key;
}

struct DamagedBlock {
  KeyInterval interval;
  std::string error_message;
};

// Reads the table alone, so that no other file hides its keys or its errors.
std::optional<DamagedBlock> find_damaged_block(rocksdb::SstFileReader& table, std::string begin) {
  const auto seek_key = [&](const std::string& key) {
    std::unique_ptr<rocksdb::Iterator> iterator(table.NewIterator({}));
    iterator->Seek(key);
    return iterator;
  };
  const auto iterator = seek_key(begin);
  for (; iterator->Valid(); iterator->Next()) {
    begin = iterator->key().ToString() + '\0';
  }
  if (iterator->status().ok()) {
    return std::nullopt;
  }
  // The table's index leads each key of the block to the same error.
  const std::string message = iterator->status().ToString();
  const std::string last_key = find_last_key([&](const std::string& key) {
    return key <= begin || seek_key(key)->status().ToString() == message;
  });
  return DamagedBlock{{begin, std::min(last_key + '\0', std::string(kKeyLimit))}, message};
}

// A data block without records, followed by its trailer in the pinned table format. A hash index
// fills its size. Zeros would read as an empty block too, but crash a lookup in RocksDB 7.8.
std::string encode_empty_block(uint16_t bucket_count) {
  constexpr uint32_t kRestartOffset = 0;
  constexpr char kCollisionBucket = '\xfe';
  constexpr uint32_t kFooter = 0x80000001;  // A hash index and one restart point.
  constexpr char kNoCompression = 0;
  std::string block(get_struct_bytes(kRestartOffset));
  block.append(bucket_count, kCollisionBucket).append(get_struct_bytes(bucket_count));
  block.append(get_struct_bytes(kFooter));
  const auto checksum = static_cast<uint32_t>(XXH3_64bits(block.data(), block.size()));
  return block.append(1, kNoCompression).append(get_struct_bytes(checksum));
}

Result<void> write_empty_block(const std::filesystem::path& path, uint64_t offset,
                               uint64_t size_bytes) {
  constexpr uint64_t kFixedBytes = 10;
  if (size_bytes <= kFixedBytes || size_bytes > UINT16_MAX) {
    return make_error(std::errc::not_supported, "no empty block has size_bytes={}", size_bytes);
  }
  const std::string block = encode_empty_block(static_cast<uint16_t>(size_bytes - kFixedBytes));
  if (std::error_code error; std::filesystem::hard_link_count(path, error) != 1) {
    return make_error(std::errc::too_many_links, "a copy of the store may share the file");
  }
  ASSIGN_OR_RETURN(const File file, File::open_path(path, O_RDWR));
  ASSIGN_OR_RETURN(const std::string original, file.read_range(offset, block.size()));
  RETURN_IF_ERROR(write_file_durably(
      path.parent_path() / fmt::format("damaged-block-{}-{}", path.stem().string(), offset),
      original));
  RETURN_IF_ERROR(file.write_range(offset, block));
  return file.sync_data();
}

// Fails if the table has other damage than in its data blocks.
Result<void> drop_damaged_blocks(const std::filesystem::path& path, DamageRegistry& damage) {
  rocksdb::SstFileReader table{rocksdb::Options()};
  if (const rocksdb::Status status = table.Open(path); !status.ok()) {
    return make_error(kDamageErrorCode, "{}", status.ToString());
  }
  std::set<uint64_t> dropped_offsets;
  for (auto block = find_damaged_block(table, ""); block;
       block = find_damaged_block(table, block->interval.begin)) {
    const std::string& message = block->error_message;
    const std::optional<uint64_t> offset = parse_labeled_number(message, ".sst offset ");
    const std::optional<uint64_t> size_bytes = parse_labeled_number(message, " size ");
    if (message.find("block checksum mismatch") == std::string::npos || !offset || !size_bytes ||
        *offset + *size_bytes >= table.GetTableProperties()->data_size ||
        !dropped_offsets.insert(*offset).second) {
      return make_error(kDamageErrorCode, "{}", message);
    }
    PROBE("storage.table_block_dropped");
    damage.add_interval(block->interval);
    RETURN_IF_ERROR(write_empty_block(path, *offset, *size_bytes));
  }
  return {};
}

}  // namespace

bool record_table_damage(rocksdb::DB& database, std::optional<std::string_view> key,
                         const std::string& error_message, DamageRegistry& damage) {
  std::vector<rocksdb::LiveFileMetaData> tables;
  database.GetLiveFilesMetaData(&tables);
  const auto table = std::ranges::find_if(tables, [&](const rocksdb::LiveFileMetaData& file) {
    return error_message.find(file.name) != std::string::npos;
  });
  if (table == tables.end()) {
    return false;
  }
  if (const auto result = drop_damaged_blocks(table->db_path + table->name, damage); !result) {
    spdlog::error("the store in directory={:?} must be replaced: {}", database.GetName(),
                  result.error().message);
    damage.require_replacement();
    if (key) {
      damage.add_interval(
          {std::string(*key), std::max(std::string(*key), table->largestkey) + '\0'});
    }
  }
  return true;
}

// An iterator fails without naming its key, but reads no value at or above its upper bound.
std::optional<std::string> find_unreadable_value(rocksdb::DB& database,
                                                 const rocksdb::ReadOptions& options,
                                                 std::string_view begin) {
  std::string key = find_last_key([&](const std::string& end) {
    if (end <= begin) {
      return true;
    }
    const rocksdb::Slice upper_bound(end);
    const auto iterator = create_iterator(database, options, &upper_bound);
    iterator->Seek(begin);
    return iterator->status().ok();
  });
  std::string value;
  return is_damage(database.Get(options, key, &value)) ? std::optional(std::move(key))
                                                       : std::nullopt;
}

}  // namespace epochfs::storage
