#include "storage/damage_file.h"

#include <fcntl.h>

#include <string>

#include "storage/file.h"
#include "storage/key_value_store.h"
#include "storage/record_file.h"

namespace epochfs::storage {

Result<proto::DamageRecord> load_damage_record(const std::filesystem::path& path) {
  proto::DamageRecord record;
  ASSIGN_OR_RETURN(const bool exists, check_existence(path));
  if (!exists) {
    return record;
  }
  ASSIGN_OR_RETURN(const File file, File::open_path(path, O_RDONLY));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, file.get_size());
  // Releases up to 0.3.0 write an empty file, and leave the damaged data in place.
  if (size_bytes == 0) {
    record.set_needs_scrub(true);
    return record;
  }
  record.add_intervals()->set_end(std::string(kKeyLimit));
  ASSIGN_OR_RETURN(const auto intact_record, load_record_file<proto::DamageRecord>(path));
  return intact_record.value_or(record);
}

Result<void> store_damage_record(const std::filesystem::path& path,
                                 const proto::DamageRecord& record) {
  return record.ByteSizeLong() == 0 ? remove_durably(path) : store_record_file(path, record);
}

}  // namespace epochfs::storage
