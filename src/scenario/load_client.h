#pragma once

#include <memory>
#include <string>

#include "admin/blocking_client.h"
#include "net/network_node.h"
#include "scenario/target_cluster.h"

namespace epochfs::scenario {

// The production client with its own network endpoint and the calls that the scenarios share.
class LoadClient {
 public:
  // Fills in the addresses and names of `options`, and waits for a session. Client `index` is in
  // site `index mod sites`.
  [[nodiscard]] static Result<std::unique_ptr<LoadClient>> connect_to_cluster(
      const TargetCluster& cluster, uint32_t index, client::ClientOptions options = {});

  [[nodiscard]] admin::BlockingClient& get_library() { return *library_; }
  [[nodiscard]] double get_round_trip_seconds() const { return round_trip_seconds_; }

  template <typename Attempt>
  auto run_attempt(const Attempt& attempt) {
    return library_->run_attempt(attempt);
  }
  // Leases the root's access key, which every path needs.
  Result<void> access_root();
  Result<InodeId> look_up_entry(InodeId parent_id, std::string_view name);
  Result<InodeId> create_directory(InodeId parent_id, std::string_view name);
  // Makes two mutations, or one for empty `content`.
  Result<InodeId> create_file(InodeId parent_id, std::string_view name, std::string_view content);
  Result<void> write_data(InodeId inode_id, std::string_view content);
  Result<void> unlink_file(InodeId parent_id, std::string_view name);
  Result<void> remove_directory(InodeId parent_id, std::string_view name);
  // Fails unless the directory has `expected_count` entries.
  Result<void> verify_entry_count(InodeId directory_id, uint64_t expected_count);
  Result<void> verify_content(InodeId inode_id, std::string_view expected_content);
  Result<void> set_attributes(InodeId inode_id, const client::AttributeChanges& changes);
  Result<void> save_mutations();
  Result<void> flush_mutations() { return library_->flush_mutations(); }
  [[nodiscard]] client::ClientStatus get_status() { return library_->get_status(); }

 private:
  LoadClient() = default;

  std::unique_ptr<net::NetworkNode> network_;
  std::unique_ptr<admin::BlockingClient> library_;
  double round_trip_seconds_ = 0;
};

}  // namespace epochfs::scenario
