#pragma once

#include "net/background_pool.h"
#include "net/event_loop.h"
#include "net/handshake.h"
#include "net/revocation_registry.h"
#include "net/threaded_runtime.h"
#include "net/timer_queue.h"

namespace epochfs::net {

// What the runtimes of one node share.
struct NodeResources {
  TlsContext tls_context;
  IoThreads bulk_threads;  // They also run the listener and all handshakes.
  StreamConnector connect_stream;
  RevocationRegistry revocations;
};

// The runtime of one service id.
class ServiceRuntime final : public ThreadedRuntime {
 public:
  ServiceRuntime(uint32_t service_id, NodeResources& resources);

  // Thread-safe. Passes an incoming connection to the accept handler.
  void accept_stream(EstablishedStream established, std::string peer_address);
  // Thread-safe. Does this runtime's part of NetworkNode::stop, except for discarding the handlers
  // of its context.
  void stop();
  [[nodiscard]] IoThreads& get_context() { return loop_.get_context(); }

  void run_serialized(absl::FunctionRef<void()> function) override;
  void run_after_unlock(Task action) override { loop_.run_after_unlock(std::move(action)); }
  void start_polling(Duration duration) override;
  [[nodiscard]] bool is_polling() override { return get_context().is_polling(); }
  [[nodiscard]] TimePoint get_time() const override;
  [[nodiscard]] int64_t get_wall_time_ns() const override;
  uint64_t generate_random_number() override;
  void post_task(Task task) override { loop_.post_task(std::move(task)); }
  TimerId start_timer(Duration delay, Task task) override;
  void cancel_timer(TimerId timer_id) override { timers_.cancel_timer(timer_id); }
  void run_in_background(Task work, Task on_done) override;
  [[nodiscard]] std::unique_ptr<Connection> connect(const ConnectOptions& options) override;
  void set_accept_handler(AcceptHandler handler) override { accept_handler_ = std::move(handler); }
  void set_cluster_id(uint64_t cluster_id) override { cluster_id_ = cluster_id; }
  [[nodiscard]] std::optional<proto::CredentialRevocations> list_revocations() const override {
    return resources_.revocations.list_revocations();
  }

 private:
  void run_accept_handler(EstablishedStream established, std::string peer_address);

  const uint32_t service_id_;
  NodeResources& resources_;
  AcceptHandler accept_handler_;
  std::optional<uint64_t> cluster_id_;
  EventLoop loop_;
  TimerQueue timers_;
  BackgroundPool background_pool_;
};

}  // namespace epochfs::net
