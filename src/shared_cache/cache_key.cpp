#include "shared_cache/cache_key.h"

#include <openssl/evp.h>

#include <array>

#include "base/check.h"
#include "base/compression.h"

namespace epochfs::shared_cache {
namespace {

constexpr char kPlainEncoding = 0;
constexpr char kCompressedEncoding = 1;
constexpr int kCompressionLevel = 1;
constexpr size_t kMinCompressedValueBytes = 256;

}  // namespace

std::string compute_key(std::string_view data) {
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  CHECK(EVP_Digest(data.data(), data.size(), digest.data(), nullptr, algorithm, nullptr) == 1);
  return {digest.begin(), digest.begin() + kKeyBytes};
}

std::string encode_value(std::string_view value) {
  if (value.empty()) {
    return {};
  }
  const std::optional<std::string> frame = value.size() < kMinCompressedValueBytes
                                               ? std::nullopt
                                               : compress_data(value, kCompressionLevel);
  std::string encoded_value(1, frame ? kCompressedEncoding : kPlainEncoding);
  encoded_value.append(frame ? *frame : value);
  return encoded_value;
}

std::optional<std::string> decode_value(proto::KeySpace key_space, std::string_view key,
                                        std::string_view encoded_value) {
  std::string value;
  if (encoded_value.starts_with(kPlainEncoding)) {
    value = encoded_value.substr(1);
  } else if (!encoded_value.empty() &&
             !(encoded_value.starts_with(kCompressedEncoding) &&
               decompress_data(encoded_value.substr(1), kMaxValueBytes, value))) {
    return std::nullopt;
  }
  if ((key_space == proto::KEY_SPACE_CONTENT && compute_key(value) != key) ||
      (key_space == proto::KEY_SPACE_HINT && !encoded_value.empty())) {
    return std::nullopt;
  }
  return value;
}

}  // namespace epochfs::shared_cache
