#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <mutex>
#include <set>

#include "base/result.h"
#include "proto/cluster.pb.h"

namespace epochfs::net {

// The revocations that servers have sent to any service of a node. Thread-safe.
class RevocationRegistry {
 public:
  // Loads `path` if it exists, and from then on stores each change there.
  [[nodiscard]] Result<void> use_file(const std::filesystem::path& path);

  void add_revocations(const proto::CredentialRevocations& revocations);
  [[nodiscard]] proto::CredentialRevocations list_revocations() const;
  // Fails with EKEYREVOKED for a revoked server. The services refuse the other roles themselves,
  // because those peers must receive the reason.
  [[nodiscard]] Result<void> check_peer(const proto::Credential& credential) const;

 private:
  void store_revocations();

  mutable std::mutex mutex_;
  std::set<uint64_t> credential_ids_;
  std::atomic<bool> is_empty_ = true;
  std::mutex file_mutex_;  // Precedes `mutex_`, and guards the following members.
  std::filesystem::path path_;
  int stored_count_ = 0;
};

}  // namespace epochfs::net
