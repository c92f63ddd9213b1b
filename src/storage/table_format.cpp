#include "storage/table_format.h"

#include <fcntl.h>
#include <google/protobuf/io/coded_stream.h>
#include <rocksdb/table.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "storage/binary_struct.h"

namespace epochfs::storage {
namespace {

using google::protobuf::io::CodedInputStream;

constexpr size_t kFooterVersionOffset = 41;
constexpr uint64_t kTableMagicNumber = 0x88e241b785f4cff7;
// Follows the checksum type in the footers of table format 6 and later.
constexpr std::string_view kExtendedMagic("\x3e\x00\x7a\x00", 4);

CodedInputStream make_input(std::string_view bytes) {
  return CodedInputStream(reinterpret_cast<const uint8_t*>(bytes.data()),
                          static_cast<int>(bytes.size()));
}

// A malformed handle is outside every file.
BlockHandle read_handle(CodedInputStream& input) {
  BlockHandle handle;
  const bool is_valid =
      input.ReadVarint64(&handle.offset) && input.ReadVarint64(&handle.size_bytes);
  return is_valid ? handle : BlockHandle{.offset = UINT64_MAX};
}

BlockHandle decode_block_handle(std::string_view bytes) {
  CodedInputStream input = make_input(bytes);
  return read_handle(input);
}

}  // namespace

std::string encode_varint(uint64_t number) {
  std::array<uint8_t, 10> bytes{};
  return {bytes.data(),
          google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(number, bytes.data())};
}

std::string encode_block_handle(BlockHandle handle) {
  return encode_varint(handle.offset) + encode_varint(handle.size_bytes);
}

std::string encode_trailer(std::string_view block) {
  const auto checksum = static_cast<uint32_t>(XXH3_64bits(block.data(), block.size()));
  return std::string(1, rocksdb::kNoCompression).append(get_struct_bytes(checksum));
}

std::string encode_footer(BlockHandle metaindex, BlockHandle index) {
  std::string footer(1, rocksdb::kXXH3);
  footer.append(encode_block_handle(metaindex)).append(encode_block_handle(index));
  footer.resize(kFooterVersionOffset);
  footer.append(get_struct_bytes(kTableFormatVersion)).append(get_struct_bytes(kTableMagicNumber));
  return footer;
}

// A hash index fills the size. Zeros would read as an empty block too, but crash a lookup in
// RocksDB 7.8.
std::optional<std::string> encode_empty_block(uint64_t size_bytes) {
  constexpr uint64_t kFixedBytes = 10;
  constexpr uint32_t kRestartOffset = 0;
  constexpr char kCollisionBucket = '\xfe';
  constexpr uint32_t kBlockFooter = 0x80000001;  // A hash index and one restart point.
  if (size_bytes <= kFixedBytes || size_bytes > UINT16_MAX) {
    return std::nullopt;
  }
  const auto bucket_count = static_cast<uint16_t>(size_bytes - kFixedBytes);
  std::string block(get_struct_bytes(kRestartOffset));
  block.append(bucket_count, kCollisionBucket).append(get_struct_bytes(bucket_count));
  block.append(get_struct_bytes(kBlockFooter));
  return block + encode_trailer(block);
}

// The footer of the pinned format has no checksum. Its version counts as damaged only if it differs
// in one bit, in a footer without the layout of the later formats.
bool has_later_format(std::string_view footer) {
  const auto version = decode_struct<uint32_t>(footer.substr(kFooterVersionOffset));
  return version > kTableFormatVersion && version <= UINT8_MAX &&
         (footer.substr(1).starts_with(kExtendedMagic) ||
          !std::has_single_bit(version ^ kTableFormatVersion));
}

Result<TableFile> TableFile::open_path(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(File file, File::open_path(path, O_RDONLY));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, file.get_size());
  ASSIGN_OR_RETURN(const std::string footer,
                   file.read_range(size_bytes - std::min(size_bytes, kFooterBytes), kFooterBytes));
  if (footer.size() != kFooterBytes) {
    return make_error(kDamageErrorCode, "size_bytes={} has no room for a footer", size_bytes);
  }
  if (has_later_format(footer)) {
    return make_error(std::errc::not_supported, "the table has a later format version");
  }
  TableFile table(std::move(file), size_bytes);
  CodedInputStream input = make_input(std::string_view(footer).substr(1));
  const BlockHandle metaindex_handle = read_handle(input);
  table.index_handle_ = read_handle(input);
  if (footer != encode_footer(metaindex_handle, table.index_handle_)) {
    return make_error(kDamageErrorCode, "the footer is malformed");
  }
  ASSIGN_OR_RETURN(table.metaindex_, table.read_entries(metaindex_handle, true));
  for (const auto& [name, handle] : table.metaindex_) {
    if (name == "rocksdb.properties") {
      ASSIGN_OR_RETURN(const Entries entries,
                       table.read_entries(decode_block_handle(handle), true));
      table.properties_.insert(entries.begin(), entries.end());
    }
  }
  if (table.properties_.empty()) {
    return make_error(kDamageErrorCode, "the metaindex names no properties");
  }
  return table;
}

Result<std::vector<DataBlockRange>> TableFile::list_data_blocks() const {
  for (const auto& [name, encoded_handle] : metaindex_) {
    const BlockHandle handle = decode_block_handle(encoded_handle);
    RETURN_IF_ERROR(read_block(handle));
    if (name.starts_with("partitionedfilter.")) {
      ASSIGN_OR_RETURN(const Entries partitions, read_index(handle, false));
      for (const auto& [key, partition] : partitions) {
        RETURN_IF_ERROR(read_block(decode_block_handle(partition)));
      }
    }
  }
  ASSIGN_OR_RETURN(
      const Entries index,
      read_index(index_handle_, is_property_set("rocksdb.block.based.table.index.type")));
  // The versions of one key span two blocks only in a table whose index has internal keys.
  const bool has_user_keys = is_property_set("rocksdb.index.key.is.user.key");
  std::vector<DataBlockRange> blocks;
  std::string begin;
  for (const auto& [key, handle] : index) {
    const std::string last_key = key.substr(0, key.size() - (has_user_keys ? 0 : kSequenceBytes));
    blocks.push_back({decode_block_handle(handle), {begin, last_key + '\0'}});
    begin = has_user_keys ? last_key + '\0' : last_key;
  }
  return blocks;
}

Result<std::string> TableFile::read_block(BlockHandle handle) const {
  if (handle.offset > size_bytes_ || handle.size_bytes > size_bytes_ - handle.offset) {
    return make_error(kDamageErrorCode, "the block at offset={} exceeds size_bytes={}",
                      handle.offset, size_bytes_);
  }
  ASSIGN_OR_RETURN(std::string bytes,
                   file_.read_range(handle.offset, handle.size_bytes + kTrailerBytes));
  if (bytes.size() != handle.size_bytes + kTrailerBytes ||
      !bytes.ends_with(encode_trailer(std::string_view(bytes).substr(0, handle.size_bytes)))) {
    return make_error(kDamageErrorCode, "checksum mismatch in the block at offset={}",
                      handle.offset);
  }
  bytes.resize(handle.size_bytes);
  return bytes;
}

// An entry without the size of its value holds a handle. Each such entry is a restart point, so the
// handle is complete.
Result<TableFile::Entries> TableFile::read_entries(BlockHandle handle, bool has_value_sizes) const {
  ASSIGN_OR_RETURN(const std::string block, read_block(handle));
  const auto make_malformed_error = [&] {
    return make_error(kDamageErrorCode, "the block at offset={} is malformed", handle.offset);
  };
  if (block.size() < sizeof(uint32_t)) {
    return make_malformed_error();
  }
  const uint64_t restart_count =
      decode_struct<uint32_t>(std::string_view(block).substr(block.size() - sizeof(uint32_t)));
  const uint64_t restart_bytes = (restart_count + 1) * sizeof(uint32_t);
  if (restart_bytes > block.size()) {
    return make_malformed_error();
  }
  const std::string_view bytes = std::string_view(block).substr(0, block.size() - restart_bytes);
  CodedInputStream input = make_input(bytes);
  Entries entries;
  for (std::string key; std::cmp_less(input.CurrentPosition(), bytes.size());) {
    int shared_bytes = 0;
    int suffix_bytes = 0;
    int value_bytes = 0;
    std::string suffix;
    std::string value;
    if (!input.ReadVarintSizeAsInt(&shared_bytes) || !input.ReadVarintSizeAsInt(&suffix_bytes) ||
        (has_value_sizes ? !input.ReadVarintSizeAsInt(&value_bytes) : shared_bytes != 0) ||
        !input.ReadString(&suffix, suffix_bytes) || !input.ReadString(&value, value_bytes)) {
      return make_malformed_error();
    }
    key = key.substr(0, shared_bytes).append(suffix);
    entries.emplace_back(key, has_value_sizes ? value : encode_block_handle(read_handle(input)));
  }
  return entries;
}

Result<TableFile::Entries> TableFile::read_index(BlockHandle handle, bool is_partitioned) const {
  const bool has_value_sizes = !is_property_set("rocksdb.index.value.is.delta.encoded");
  ASSIGN_OR_RETURN(Entries top_level, read_entries(handle, has_value_sizes));
  if (!is_partitioned) {
    return top_level;
  }
  Entries entries;
  for (const auto& [key, encoded_handle] : top_level) {
    ASSIGN_OR_RETURN(const Entries partition,
                     read_entries(decode_block_handle(encoded_handle), has_value_sizes));
    entries.insert(entries.end(), partition.begin(), partition.end());
  }
  return entries;
}

bool TableFile::is_property_set(const std::string& name) const {
  const auto property = properties_.find(name);
  return property != properties_.end() &&
         property->second.find_first_not_of('\0') != std::string::npos;
}

}  // namespace epochfs::storage
