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
  // Loads `path` if it exists, and makes it the target of store_revocations.
  [[nodiscard]] Result<void> use_file(const std::filesystem::path& path);

  // Call it before the node has connections.
  void ignore_new_revocations() { ignores_new_revocations_ = true; }
  // Returns whether the file lacks an id that is new.
  bool add_revocations(const proto::CredentialRevocations& revocations);
  [[nodiscard]] proto::CredentialRevocations list_revocations() const;
  // Waits for the disk, unless there is no file or it is current.
  [[nodiscard]] Result<void> store_revocations();
  // Fails with EKEYREVOKED for a revoked server. The services refuse the other roles themselves,
  // because those peers must receive the reason.
  [[nodiscard]] Result<void> check_peer(const proto::Credential& credential) const;

 private:
  mutable std::mutex mutex_;
  std::set<uint64_t> credential_ids_;
  std::atomic<bool> is_empty_ = true;
  std::filesystem::path path_;  // Constant once the node has connections.
  std::mutex file_mutex_;       // Precedes `mutex_`, and guards `stored_count_`.
  int stored_count_ = 0;
  bool ignores_new_revocations_ = false;
};

}  // namespace epochfs::net
