#include "disk_cache/segment_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <charconv>
#include <random>
#include <set>

#include "storage/binary_struct.h"
#include "storage/file.h"

namespace epochfs::disk_cache {
namespace {

using storage::File;

constexpr std::string_view kDataExtension = "data";
constexpr std::string_view kIndexExtension = "index";
constexpr size_t kNumberDigitCount = 16;

// Parses the hexadecimal number at the start of `text`.
std::optional<uint64_t> parse_number(std::string_view text) {
  uint64_t number = 0;
  const char* end = std::from_chars(text.data(), text.data() + text.size(), number, 16).ptr;
  return std::cmp_equal(end - text.data(), kNumberDigitCount) ? std::optional(number)
                                                              : std::nullopt;
}

}  // namespace

uint64_t compute_value_checksum(std::string_view value) {
  return XXH3_64bits(value.data(), value.size());
}

Result<uint64_t> SegmentFiles::bind_to_identity(std::string_view identity) const {
  RETURN_IF_ERROR(storage::create_directories_durably(path_));
  const std::string prefix = fmt::format("epochfs cache version 1\n{:016x}\n",
                                         XXH3_64bits(identity.data(), identity.size()));
  const std::string stored = storage::read_file(path_ / "IDENTITY").value_or("");
  if (stored.starts_with(prefix)) {
    if (const std::optional<uint64_t> seed = parse_number(stored.substr(prefix.size()))) {
      return *seed;
    }
  }
  // A segment that survives this matches no key under the new seed.
  remove_all_segments();
  std::random_device device;
  const uint64_t seed = std::uniform_int_distribution<uint64_t>()(device);
  ASSIGN_OR_RETURN(const File file,
                   File::open_path(path_ / "IDENTITY", O_WRONLY | O_CREAT | O_TRUNC));
  RETURN_IF_ERROR(file.write_range(0, fmt::format("{}{:016x}\n", prefix, seed)));
  return seed;
}

std::vector<uint64_t> SegmentFiles::list_segment_ids() const {
  std::set<uint64_t> segment_ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path_, error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    if (const auto segment_id = parse_number(entry->path().filename().string())) {
      segment_ids.insert(*segment_id);
    }
  }
  return {segment_ids.begin(), segment_ids.end()};
}

std::vector<IndexEntry> SegmentFiles::read_index(uint64_t segment_id) const {
  const std::string bytes = storage::read_file(get_path(segment_id, kIndexExtension)).value_or("");
  std::vector<IndexEntry> entries;
  for (std::string_view rest = bytes; rest.size() >= sizeof(IndexEntry);
       rest.remove_prefix(sizeof(IndexEntry))) {
    entries.push_back(storage::decode_struct<IndexEntry>(rest));
  }
  return entries;
}

uint64_t SegmentFiles::get_data_bytes(uint64_t segment_id) const {
  return File::open_path(get_path(segment_id, kDataExtension), O_RDONLY)
      .and_then(&File::get_size)
      .value_or(0);
}

uint64_t SegmentFiles::get_free_bytes() const {
  std::error_code error;
  return std::filesystem::space(path_, error).available;
}

void SegmentFiles::read_values(std::span<ValueRead> reads) const {
  std::optional<uint64_t> open_segment_id;
  std::shared_ptr<const File> file;
  for (ValueRead& read : reads) {
    if (read.size_bytes == 0) {
      read.value = "";
    } else if (!read.value) {
      if (std::exchange(open_segment_id, read.segment_id) != read.segment_id) {
        Result<File> opened = File::open_path(get_path(read.segment_id, kDataExtension), O_RDONLY);
        file = opened ? std::make_shared<File>(*std::move(opened)) : nullptr;
      }
      read.value = file ? file->read_range(read.offset, read.size_bytes).value_or("") : "";
      read.data_file = &read == &reads.back() ? file : nullptr;
    }
    if (compute_value_checksum(*read.value) != read.expected_checksum) {
      read.value.reset();
    }
  }
}

Result<void> SegmentFiles::write_segment(const SegmentWrite& write, uint64_t min_free_bytes,
                                         bool is_write_through) const {
  if (!write.data.empty()) {
    if (const uint64_t free_bytes = get_free_bytes(); free_bytes < min_free_bytes) {
      return make_error(std::errc::no_space_on_device,
                        "path={:?} has free_bytes={}, below min_free_bytes={}", path_.string(),
                        free_bytes, min_free_bytes);
    }
    ASSIGN_OR_RETURN(const File file, File::open_path(get_path(write.segment_id, kDataExtension),
                                                      O_WRONLY | O_CREAT));
    RETURN_IF_ERROR(file.write_range(write.data_offset, write.data));
    if (is_write_through) {
      RETURN_IF_ERROR(file.write_back_range(write.data_offset, write.data.size()));
    }
  }
  ASSIGN_OR_RETURN(const File file, File::open_path(get_path(write.segment_id, kIndexExtension),
                                                    O_WRONLY | O_CREAT));
  return file.write_range(write.index_offset, write.index_entries);
}

void SegmentFiles::remove_all_segments() const {
  for (const uint64_t segment_id : list_segment_ids()) {
    remove_segment(segment_id);
  }
}

void SegmentFiles::remove_segment(uint64_t segment_id) const {
  for (const std::string_view extension : {kIndexExtension, kDataExtension}) {
    std::error_code error;
    std::filesystem::remove(get_path(segment_id, extension), error);
  }
}

std::filesystem::path SegmentFiles::get_path(uint64_t segment_id,
                                             std::string_view extension) const {
  return path_ / fmt::format("{:016x}.{}", segment_id, extension);
}

}  // namespace epochfs::disk_cache
