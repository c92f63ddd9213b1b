#include "storage/record_file.h"

#include <xxhash.h>

#include <algorithm>
#include <string>
#include <string_view>

#include "base/serialization.h"
#include "storage/binary_struct.h"
#include "storage/file.h"

namespace epochfs::storage {
namespace {

std::string compute_checksum(std::string_view payload) {
  const uint64_t checksum = XXH3_64bits(payload.data(), payload.size());
  return std::string(get_struct_bytes(checksum));
}

}  // namespace

Result<bool> parse_record_file(const std::filesystem::path& path,
                               google::protobuf::MessageLite& record) {
  ASSIGN_OR_RETURN(const bool exists, check_existence(path));
  if (!exists) {
    return false;
  }
  const Result<std::string> result = read_file_with_retries(path);
  if (!result && result.error().code == kDamageErrorCode) {
    return false;
  }
  ASSIGN_OR_RETURN(const std::string content, result);
  const std::string payload = content.substr(std::min(content.size(), sizeof(uint64_t)));
  return content.starts_with(compute_checksum(payload)) && record.ParseFromString(payload);
}

Result<void> write_record_file(const std::filesystem::path& path,
                               const google::protobuf::MessageLite& record) {
  const std::string payload = serialize_message(record);
  const std::filesystem::path new_path = path.string() + ".new";
  RETURN_IF_ERROR(write_file_durably(new_path, compute_checksum(payload) + payload));
  return rename_durably(new_path, path);
}

}  // namespace epochfs::storage
