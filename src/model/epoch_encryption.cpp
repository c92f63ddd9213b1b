#include "model/epoch_encryption.h"

#include <openssl/evp.h>

#include <array>
#include <memory>
#include <optional>
#include <utility>

#include "base/check.h"

namespace epochfs {
namespace {

// No ChangeSet or zstd frame starts with 0. The version follows.
constexpr std::string_view kHeader("\0\1", 2);
constexpr size_t kTagBytes = 16;

using CipherContext = std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>;

const unsigned char* get_bytes(std::string_view data) {
  return reinterpret_cast<const unsigned char*>(data.data());
}

// Transforms `data` in place. The caller finalizes the result.
CipherContext apply_cipher(std::string_view key, std::string_view nonce, bool is_encryption,
                           std::string& data) {
  CHECK(key.size() == kEpochKeyBytes && nonce.size() == kEpochNonceBytes);
  CipherContext context(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  CHECK(context != nullptr &&
        EVP_CipherInit_ex(context.get(), EVP_aes_256_gcm(), nullptr, get_bytes(key),
                          get_bytes(nonce), is_encryption ? 1 : 0) == 1);
  int output_bytes = 0;
  CHECK(EVP_CipherUpdate(context.get(), reinterpret_cast<unsigned char*>(data.data()),
                         &output_bytes, get_bytes(data), static_cast<int>(data.size())) == 1);
  return context;
}

bool finalize_cipher(const CipherContext& context) {
  std::array<unsigned char, EVP_MAX_BLOCK_LENGTH> output{};  // GCM adds none.
  int output_bytes = 0;
  return EVP_CipherFinal_ex(context.get(), output.data(), &output_bytes) == 1;
}

std::optional<std::string> decrypt_epoch(std::string_view key, std::string_view encrypted) {
  if (key.size() != kEpochKeyBytes || !encrypted.starts_with(kHeader) ||
      encrypted.size() < kHeader.size() + kEpochNonceBytes + kTagBytes) {
    return std::nullopt;
  }
  encrypted.remove_prefix(kHeader.size());
  std::string tag(encrypted.substr(kEpochNonceBytes, kTagBytes));
  std::string data(encrypted.substr(kEpochNonceBytes + kTagBytes));
  const CipherContext context =
      apply_cipher(key, encrypted.substr(0, kEpochNonceBytes), /*is_encryption=*/false, data);
  CHECK(EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_GCM_SET_TAG, kTagBytes, tag.data()) == 1);
  return finalize_cipher(context) ? std::optional(std::move(data)) : std::nullopt;
}

}  // namespace

std::string encrypt_epoch(std::string_view key, std::string_view nonce,
                          std::string_view change_set) {
  std::string data(change_set);
  const CipherContext context = apply_cipher(key, nonce, /*is_encryption=*/true, data);
  std::string tag(kTagBytes, '\0');
  CHECK(finalize_cipher(context) &&
        EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_GCM_GET_TAG, kTagBytes, tag.data()) == 1);
  return std::string(kHeader).append(nonce).append(tag).append(data);
}

void decrypt_epochs(std::string_view key, proto::EdgeRecoverReply& reply) {
  for (proto::EdgeEpoch& epoch : *reply.mutable_epochs()) {
    if (std::optional<std::string> change_set = decrypt_epoch(key, epoch.change_set())) {
      epoch.set_change_set(*std::move(change_set));
    }
  }
}

}  // namespace epochfs
