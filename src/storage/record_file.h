#pragma once

// A file that holds one message with a checksum. Each such message has a `format_version`.

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <filesystem>
#include <optional>

#include "base/result.h"

namespace epochfs::storage {

inline constexpr uint32_t kRecordFileVersion = 1;

// The parts of the following templates that do not depend on the type.
[[nodiscard]] Result<bool> parse_record_file(const std::filesystem::path& path,
                                             google::protobuf::MessageLite& record);
[[nodiscard]] Result<void> write_record_file(const std::filesystem::path& path,
                                             const google::protobuf::MessageLite& record);

// Returns nothing if the file is missing or damaged.
template <typename Record>
[[nodiscard]] Result<std::optional<Record>> load_record_file(const std::filesystem::path& path) {
  Record record;
  ASSIGN_OR_RETURN(const bool is_intact, parse_record_file(path, record));
  if (!is_intact) {
    return std::nullopt;
  }
  if (record.format_version() != kRecordFileVersion) {
    return make_error(std::errc::not_supported, "path={:?} has format_version={}, expected {}",
                      path.string(), record.format_version(), kRecordFileVersion);
  }
  return record;
}

// Atomic and durable.
template <typename Record>
[[nodiscard]] Result<void> store_record_file(const std::filesystem::path& path, Record record) {
  record.set_format_version(kRecordFileVersion);
  return write_record_file(path, record);
}

}  // namespace epochfs::storage
