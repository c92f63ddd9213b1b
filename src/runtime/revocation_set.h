#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include "runtime/runtime.h"

namespace epochfs {

inline constexpr uint32_t kRevocationServiceId = (1U << 16U) + 1;  // Follows kCacheServiceId.

// The ids of the revoked credentials, as far as a server or a client knows them. It only grows.
class RevocationSet {
 public:
  RevocationSet();
  RevocationSet(const RevocationSet&) = delete;
  RevocationSet& operator=(const RevocationSet&) = delete;

  // Returns whether any of the ids is new.
  bool add_revocations(const proto::CredentialRevocations& revocations);
  [[nodiscard]] bool is_revoked(uint64_t credential_id) const;
  [[nodiscard]] size_t get_count() const;
  [[nodiscard]] proto::Message make_list_message() const;

  // Like Runtime::connect, but the connection delivers no message from a revoked peer, and closes
  // with EKEYREVOKED. Its first message identifies the peer, so nothing confidential may be sent
  // before that. The connection may outlive this object.
  [[nodiscard]] std::unique_ptr<Connection> connect(Runtime& runtime,
                                                    const ConnectOptions& options) const;

 private:
  struct State;
  class RevocableConnection;

  std::shared_ptr<State> state_;
};

}  // namespace epochfs
