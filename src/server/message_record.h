#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/check.h"
#include "server/record_key.h"
#include "storage/record_store.h"

// Records whose value is a Protocol Buffers message.
namespace epochfs::server {

template <typename Message>
Message parse_message_record(std::string_view key, std::string_view value) {
  Message message;
  CHECK(message.ParseFromArray(value.data(), static_cast<int>(value.size())),
        "record key={:?} is not a valid {}", key, message.GetTypeName());
  return message;
}

template <typename Message>
std::optional<Message> load_message_record(const storage::KeyValueReader& records,
                                           std::string_view key) {
  const std::optional<std::string> value = records.get_value(key);
  return value ? std::optional(parse_message_record<Message>(key, *value)) : std::nullopt;
}

// Calls `visitor(Message)` for the records in [begin, end), until it returns false. The visitor
// must not write.
template <typename Message, typename Visitor>
void scan_message_records(const storage::KeyValueReader& records, std::string_view begin,
                          std::string_view end, Visitor visitor) {
  records.scan_range(begin, end, [&](std::string_view key, std::string_view value) {
    return visitor(parse_message_record<Message>(key, value));
  });
}

template <typename Message, typename Visitor>
void scan_message_records(const storage::KeyValueReader& records, RecordPrefix prefix,
                          Visitor visitor) {
  scan_message_records<Message>(records, encode_record_key(prefix),
                                encode_record_prefix_end(prefix), visitor);
}

}  // namespace epochfs::server
