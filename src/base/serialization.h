#pragma once

#include <string>

#include "base/check.h"

// Protocol Buffers turns a message of 2 GiB or more into an empty string, which parses as an empty
// message. These functions abort instead. Every caller bounds its messages far below that size.
namespace epochfs {

template <typename Message>
void append_serialized_message(const Message& message, std::string& output) {
  CHECK(message.AppendToString(&output), "cannot serialize a {} of size_bytes={}",
        message.GetTypeName(), message.ByteSizeLong());
}

template <typename Message>
[[nodiscard]] std::string serialize_message(const Message& message) {
  std::string output;
  append_serialized_message(message, output);
  return output;
}

}  // namespace epochfs
