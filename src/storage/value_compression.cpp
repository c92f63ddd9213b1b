#include "storage/value_compression.h"

#include <lz4.h>

#include <cstdint>
#include <utility>

#include "base/check.h"
#include "storage/binary_struct.h"

namespace epochfs::storage {
namespace {

// The last field of an encoding: the size of the value, or 0 if it is not compressed.
using Trailer = uint32_t;

constexpr size_t kMinCompressedBytes = 128;
// Compression must save at least this fraction.
constexpr size_t kMinSavingDivisor = 16;

}  // namespace

std::string compress_value(std::string_view value) {
  std::string encoding;
  encoding.reserve(value.size() + sizeof(Trailer));
  int compressed_bytes = 0;
  if (value.size() >= kMinCompressedBytes) {
    encoding.resize(value.size() - (value.size() / kMinSavingDivisor));
    compressed_bytes =
        LZ4_compress_default(value.data(), encoding.data(), static_cast<int>(value.size()),
                             static_cast<int>(encoding.size()));
  }
  if (compressed_bytes > 0) {
    encoding.resize(compressed_bytes);
  } else {
    encoding.assign(value);
  }
  const auto trailer = static_cast<Trailer>(compressed_bytes > 0 ? value.size() : 0);
  encoding.append(get_struct_bytes(trailer));
  return encoding;
}

std::string decompress_value(std::string_view encoding) {
  CHECK(encoding.size() >= sizeof(Trailer), "stored value has size_bytes={}", encoding.size());
  const std::string_view payload = encoding.substr(0, encoding.size() - sizeof(Trailer));
  const auto size_bytes = decode_struct<Trailer>(encoding.substr(payload.size()));
  if (size_bytes == 0) {
    return std::string(payload);
  }
  std::string value(size_bytes, '\0');
  const int result = LZ4_decompress_safe(
      payload.data(), value.data(), static_cast<int>(payload.size()), static_cast<int>(size_bytes));
  CHECK(std::cmp_equal(result, size_bytes),
        "stored value of size_bytes={} decompresses with result={}", size_bytes, result);
  return value;
}

}  // namespace epochfs::storage
