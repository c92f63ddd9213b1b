#pragma once

#include <bit>
#include <string_view>
#include <type_traits>

#include "base/check.h"

namespace epochfs::storage {

static_assert(std::endian::native == std::endian::little, "stored integers are little-endian");

// A type without padding, which is stored as its bytes.
template <typename T>
concept BinaryStruct = std::has_unique_object_representations_v<T>;

template <BinaryStruct T>
[[nodiscard]] std::string_view get_struct_bytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(T)};
}

// Decodes the start of `bytes`, which holds at least sizeof(T) bytes.
template <BinaryStruct T>
[[nodiscard]] T decode_struct(std::string_view bytes) {
  CHECK(bytes.size() >= sizeof(T));
  T value;
  bytes.copy(reinterpret_cast<char*>(&value), sizeof(T));
  return value;
}

}  // namespace epochfs::storage
