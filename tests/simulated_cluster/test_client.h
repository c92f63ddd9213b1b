#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

#include "client/client.h"
#include "support/simulated_world.h"

namespace epochfs {

// A copy of an InodeView.
struct ObjectAttributes {
  InodeId inode_id = 0;
  proto::Access access;
  proto::Status status;
};

// Paths are absolute, and symlinks in them are not followed.
Result<InodeId> resolve_path(client::Operation& operation, std::string_view path);

// A production client on a simulated process. The blocking methods run the world until they
// complete, and fail with ETIMEDOUT after the timeout, so they may not be called from a task.
class TestClient {
 public:
  template <typename Attempt>
  using ResultOf = std::invoke_result_t<Attempt, client::Operation&>;

  TestClient(SimulatedWorld& world, SimulatedProcess& process, client::ClientOptions options,
             client::ClientCallbacks callbacks);
  TestClient(const TestClient&) = delete;
  TestClient& operator=(const TestClient&) = delete;
  ~TestClient() { crash_client(); }

  // Starts `attempt`, which returns a Result, without blocking. The returned value is set once the
  // attempt returns anything but kWouldBlock.
  template <typename Attempt>
  std::shared_ptr<std::optional<ResultOf<Attempt>>> start_attempt(Attempt attempt) {
    auto outcome = std::make_shared<std::optional<ResultOf<Attempt>>>();
    last_operation_id_ = client_->run_operation([this, outcome,
                                                 attempt](client::Operation& operation) {
      process_.get_work_meter().charge_work({.attempt_count = 1});
      if (auto result = attempt(operation); result || result.error().code != client::kWouldBlock) {
        outcome->emplace(std::move(result));
      }
    });
    return outcome;
  }

  template <typename Attempt>
  ResultOf<Attempt> run_attempt(Attempt attempt) {
    const auto outcome = start_attempt(std::move(attempt));
    const client::Client::OperationId operation_id = last_operation_id_;
    if (!world_.run_until([&] { return outcome->has_value(); }, timeout_)) {
      if (is_running()) {
        client_->cancel_operation(operation_id);
      }
      return make_timeout_error();
    }
    return std::move(**outcome);
  }

  Result<InodeId> create_object(std::string_view path, const client::CreateOptions& options);
  Result<InodeId> create_directory(std::string_view path, uint32_t mode = 0755);
  // Does not save.
  Result<InodeId> create_file(std::string_view path, std::string_view content = {},
                              uint32_t mode = 0644);
  Result<void> link_file(std::string_view existing_path, std::string_view new_path);
  Result<void> unlink_file(std::string_view path);
  Result<void> remove_directory(std::string_view path);
  Result<void> rename_path(std::string_view source_path, std::string_view target_path,
                           client::RenameMode mode = client::RenameMode::kReplace);
  Result<void> set_attributes(std::string_view path, const client::AttributeChanges& changes);
  Result<void> write_file(std::string_view path, uint64_t offset, std::string_view data);
  Result<void> save_mutations();
  Result<void> flush_mutations();

  Result<ObjectAttributes> get_attributes(std::string_view path);
  Result<std::string> read_file(std::string_view path);
  // Returns the names in ascending order.
  Result<std::vector<std::string>> list_directory(std::string_view path);
  Result<client::SpaceUsage> get_space_usage();

  Result<client::CheckReport> check_file_system();
  Result<void> shut_down();
  // Destroys the client for good.
  void crash_client(CrashKind kind = CrashKind::kKill);

  void set_timeout(Duration timeout) { timeout_ = timeout; }
  [[nodiscard]] bool is_running() const { return client_ != nullptr; }
  [[nodiscard]] client::Client& get_client() { return *client_; }
  [[nodiscard]] client::ClientStatus get_status() const { return client_->get_status(); }
  [[nodiscard]] SimulatedProcess& get_process() { return process_; }
  [[nodiscard]] const std::string& get_address() const { return process_.get_options().address; }

 private:
  // Passes a callback to `start_request`, and blocks until it is invoked.
  template <typename Value, typename Request>
  Result<Value> wait_for_callback(Request start_request);
  [[nodiscard]] tl::unexpected<Error> make_timeout_error() const;

  SimulatedWorld& world_;
  SimulatedProcess& process_;
  std::unique_ptr<client::Client> client_;
  Duration timeout_ = std::chrono::seconds(120);
  client::Client::OperationId last_operation_id_ = 0;
};

}  // namespace epochfs
