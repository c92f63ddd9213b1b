#pragma once

#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>

#include "base/check.h"
#include "server/record_prefix.h"
#include "storage/record_store.h"

// Records whose value is a Protocol Buffers message.
namespace epochfs {

// Keys with one prefix sort like their `numbers`.
inline std::string make_numbered_key(RecordPrefix prefix,
                                     std::initializer_list<uint64_t> numbers = {}) {
  std::string key(1, static_cast<char>(prefix));
  for (const uint64_t number : numbers) {
    for (unsigned shift = 64; shift != 0; shift -= 8) {
      key.push_back(static_cast<char>(number >> (shift - 8)));
    }
  }
  return key;
}

template <typename Message>
Message parse_message_record(std::string_view key, std::string_view value) {
  Message message;
  CHECK(message.ParseFromArray(value.data(), static_cast<int>(value.size())),
        "record key={:?} is not a valid {}", key, message.GetTypeName());
  return message;
}

template <typename Message>
std::optional<Message> load_message_record(const KeyValueReader& records, std::string_view key) {
  const std::optional<std::string> value = records.get_value(key);
  return value ? std::optional(parse_message_record<Message>(key, *value)) : std::nullopt;
}

// Calls `visitor(Message)` for the records in [begin, end), until it returns false. The visitor
// must not write.
template <typename Message, typename Visitor>
void scan_message_records(const KeyValueReader& records, std::string_view begin,
                          std::string_view end, Visitor visitor) {
  records.scan_range(begin, end, [&](std::string_view key, std::string_view value) {
    return visitor(parse_message_record<Message>(key, value));
  });
}

template <typename Message, typename Visitor>
void scan_message_records(const KeyValueReader& records, RecordPrefix prefix, Visitor visitor) {
  const std::string end(1, static_cast<char>(static_cast<char>(prefix) + 1));
  scan_message_records<Message>(records, make_numbered_key(prefix), end, visitor);
}

}  // namespace epochfs
