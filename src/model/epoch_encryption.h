#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "proto/edge.pb.h"

// Hides an epoch from an edge. Only its session's client and the servers have the key.
namespace epochfs {

inline constexpr size_t kEpochKeyBytes = 32;
inline constexpr size_t kEpochNonceBytes = 12;

// `key` and `nonce` must have the sizes above. `nonce` must be random.
[[nodiscard]] std::string encrypt_epoch(std::string_view key, std::string_view nonce,
                                        std::string_view change_set);

// Decrypts each encrypted epoch of `reply` in place, and accepts arbitrary input. An epoch that
// `key` does not authenticate stays unchanged, and does not parse as a ChangeSet.
void decrypt_epochs(std::string_view key, proto::EdgeRecoverReply& reply);

}  // namespace epochfs
