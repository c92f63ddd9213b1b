#pragma once

#include <memory>
#include <semaphore>
#include <string>
#include <type_traits>
#include <utility>

#include "client/client.h"
#include "net/network_node.h"
#include "scenario/target_cluster.h"

namespace epochfs {

// The production client with blocking calls, for one thread.
class LoadClient {
 public:
  // Fills in the addresses and names of `options`. Client `index` is in site `index mod sites`.
  [[nodiscard]] static Result<std::unique_ptr<LoadClient>> connect_to_cluster(
      const TargetCluster& cluster, uint32_t index, ClientOptions options = {});
  ~LoadClient();

  // Returns the first result of `attempt` that is not kWouldBlock.
  template <typename Attempt>
  std::invoke_result_t<Attempt, Operation&> run_attempt(const Attempt& attempt) {
    struct {
      const Attempt& attempt;
      std::invoke_result_t<Attempt, Operation&> result;
    } call{attempt, {}};
    Client::OperationId operation_id = 0;
    runtime_->run_serialized([&] {
      operation_id = client_->run_operation([this, &call](Operation& operation) {
        call.result = call.attempt(operation);
        if (operation.has_waited() && (call.result || call.result.error().code != kWouldBlock)) {
          completion_.release();
        }
      });
    });
    if (operation_id != 0) {
      completion_.acquire();
    }
    return std::move(call.result);
  }

  Result<void> wait_for_session();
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
  Result<void> set_attributes(InodeId inode_id, const AttributeChanges& changes);
  Result<void> save_mutations();
  Result<void> flush_mutations();

  [[nodiscard]] ClientStatus get_status();
  [[nodiscard]] Duration get_remaining_lease_duration();
  [[nodiscard]] double get_round_trip_seconds() const { return round_trip_seconds_; }
  Result<proto::ClusterStatusReply> get_cluster_status();
  Result<CheckReport> check_file_system();
  Result<void> shut_down();

 private:
  LoadClient() = default;

  // Runs `start` with a callback, and returns what that callback receives.
  template <typename Value, typename Start>
  Result<Value> wait_for_callback(const Start& start);

  std::unique_ptr<NetworkNode> network_;
  ThreadedRuntime* runtime_ = nullptr;
  std::unique_ptr<Client> client_;
  std::binary_semaphore completion_{0};
  double round_trip_seconds_ = 0;
};

}  // namespace epochfs
