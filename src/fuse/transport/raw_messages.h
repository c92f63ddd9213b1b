#pragma once

#include <linux/fuse.h>
#include <sys/uio.h>

#include <array>
#include <cstdint>
#include <cstring>
#include <string_view>
#include <tuple>

// FUSE messages without libfuse. All functions are async-signal-safe.

namespace epochfs::fuse {

// The timeout of attributes that never change.
inline constexpr uint64_t kConstantAttributeTimeoutSeconds = UINT32_MAX;

template <typename T>
[[nodiscard]] T load_struct(const char* bytes) {
  T value;
  std::memcpy(&value, bytes, sizeof(value));
  return value;
}

template <typename T>
[[nodiscard]] T load_arguments(const char* request) {
  return load_struct<T>(request + sizeof(fuse_in_header));
}

template <typename T>
[[nodiscard]] std::string_view get_struct_bytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

[[nodiscard]] inline fuse_out_header make_reply_header(uint64_t request_id, int error_number,
                                                       std::string_view body) {
  return {static_cast<uint32_t>(sizeof(fuse_out_header) + body.size()), -error_number, request_id};
}

// The kernel rejects the reply if it no longer has the request.
inline void write_raw_reply(int device_descriptor, uint64_t request_id, int error_number,
                            std::string_view body = {}) {
  fuse_out_header header = make_reply_header(request_id, error_number, body);
  const std::array<iovec, 2> parts{
      {{&header, sizeof(header)}, {const_cast<char*>(body.data()), body.size()}}};
  std::ignore = writev(device_descriptor, parts.data(), parts.size());
}

}  // namespace epochfs::fuse
