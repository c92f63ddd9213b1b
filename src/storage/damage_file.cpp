#include "storage/damage_file.h"

#include <xxhash.h>

#include <string>
#include <string_view>

#include "base/serialization.h"
#include "storage/binary_struct.h"
#include "storage/file.h"
#include "storage/key_value_store.h"

namespace epochfs::storage {
namespace {

constexpr uint32_t kFormatVersion = 1;

std::string compute_checksum(std::string_view payload) {
  const uint64_t checksum = XXH3_64bits(payload.data(), payload.size());
  return std::string(get_struct_bytes(checksum));
}

}  // namespace

Result<proto::DamageRecord> load_damage_record(const std::filesystem::path& path) {
  proto::DamageRecord record;
  ASSIGN_OR_RETURN(const bool exists, check_existence(path));
  if (!exists) {
    return record;
  }
  ASSIGN_OR_RETURN(const std::string content, read_file(path));
  // Releases up to 0.3.0 write an empty file, and leave the damaged data in place.
  if (content.empty()) {
    record.set_needs_scrub(true);
    return record;
  }
  const std::string payload = content.substr(std::min(content.size(), sizeof(uint64_t)));
  if (!content.starts_with(compute_checksum(payload)) || !record.ParseFromString(payload)) {
    record.Clear();
    record.add_intervals()->set_end(std::string(kKeyLimit));
  } else if (record.format_version() != kFormatVersion) {
    return make_error(std::errc::not_supported, "path={:?} has format_version={}, expected {}",
                      path.string(), record.format_version(), kFormatVersion);
  }
  return record;
}

Result<void> store_damage_record(const std::filesystem::path& path,
                                 const proto::DamageRecord& record) {
  if (record.ByteSizeLong() == 0) {
    return remove_durably(path);
  }
  proto::DamageRecord versioned_record = record;
  versioned_record.set_format_version(kFormatVersion);
  const std::string payload = serialize_message(versioned_record);
  const std::filesystem::path new_path = path.string() + ".new";
  RETURN_IF_ERROR(write_file_durably(new_path, compute_checksum(payload) + payload));
  return rename_durably(new_path, path);
}

}  // namespace epochfs::storage
