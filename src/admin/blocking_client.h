#pragma once

#include <memory>
#include <optional>
#include <semaphore>
#include <type_traits>
#include <utility>

#include "client/client.h"
#include "net/threaded_runtime.h"

namespace epochfs::admin {

// A client whose calls return once they are complete, however long that takes. Used from one thread
// at a time, which is not a task of any runtime.
class BlockingClient {
 public:
  // Starts to open a session. `runtime` must outlive the result.
  [[nodiscard]] static Result<std::unique_ptr<BlockingClient>> create(
      net::ThreadedRuntime& runtime, client::ClientOptions options);
  BlockingClient(const BlockingClient&) = delete;
  BlockingClient& operator=(const BlockingClient&) = delete;
  ~BlockingClient();

  // Fails if the servers refuse the first session, or open none within `timeout`. Call it once.
  Result<void> wait_for_session(Duration timeout);

  // Returns the first result of `attempt` that is not kWouldBlock.
  template <typename Attempt>
  std::invoke_result_t<Attempt, client::Operation&> run_attempt(const Attempt& attempt) {
    struct {
      const Attempt& attempt;
      std::invoke_result_t<Attempt, client::Operation&> result;
      bool is_repeated;
    } call{attempt, {}, false};
    client::Client::OperationId operation_id = 0;
    runtime_.run_serialized([&] {
      operation_id = client_->run_operation([this, &call](client::Operation& operation) {
        call.result = call.attempt(operation);
        if (std::exchange(call.is_repeated, true) &&
            (call.result || call.result.error().code != client::kWouldBlock)) {
          completion_.release();
        }
      });
    });
    if (operation_id != 0) {
      completion_.acquire();
    }
    return std::move(call.result);
  }

  Result<void> flush_mutations();
  [[nodiscard]] client::ClientStatus get_status();
  [[nodiscard]] Duration get_remaining_lease_duration();
  Result<void> check_handle_locks(uint64_t file_handle);
  // Needs a session.
  Result<proto::ClusterStatusReply> get_cluster_status();
  Result<client::CheckReport> check_file_system();
  Result<void> shut_down();

 private:
  explicit BlockingClient(net::ThreadedRuntime& runtime) : runtime_(runtime) {}

  // Runs `start` with a callback, and returns what that callback receives.
  template <typename Value, typename Start>
  Result<Value> wait_for_callback(const Start& start);

  net::ThreadedRuntime& runtime_;
  std::unique_ptr<client::Client> client_;
  std::binary_semaphore completion_{0};
  std::optional<Result<void>> first_session_result_;  // Accessed only in tasks.
  std::binary_semaphore first_session_completion_{0};
};

}  // namespace epochfs::admin
