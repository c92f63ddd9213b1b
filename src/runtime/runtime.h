#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/units.h"
#include "runtime/connection.h"

namespace epochfs {

using Task = std::function<void()>;

// Everything nondeterministic that protocol code may use. net/ implements it with threads and
// sockets, and the simulator with a seeded scheduler.
//
// All tasks and callbacks of one Runtime are serialized, and its methods may be called only from
// them. No method invokes a callback before it returns.
class Runtime {
 public:
  using TimerId = uint64_t;
  using AcceptHandler = std::function<void(std::unique_ptr<Connection>)>;

  virtual ~Runtime() = default;

  [[nodiscard]] virtual TimePoint get_time() const = 0;
  // Nanoseconds since 1970. May step in either direction.
  [[nodiscard]] virtual int64_t get_wall_time_ns() const = 0;
  // Cryptographically secure, except in the simulator.
  virtual uint64_t generate_random_number() = 0;

  // Runs `task` after the events that are already pending, in the order of posting.
  virtual void post_task(Task task) = 0;
  // Prefer class Timer. Identifiers are never 0 and never reused.
  virtual TimerId start_timer(Duration delay, Task task) = 0;
  virtual void cancel_timer(TimerId timer_id) = 0;
  // Runs `work` concurrently with everything else, including other work, then `on_done` as a task.
  virtual void run_in_background(Task work, Task on_done) = 0;

  // Returns at once. Messages may be sent before the connection is established.
  [[nodiscard]] virtual std::unique_ptr<Connection> connect(const ConnectOptions& options) = 0;
  // Receives the authenticated connections that name this runtime's service id.
  virtual void set_accept_handler(AcceptHandler handler) = 0;
  // The handshake of each later connection names this cluster; see model/restore_plan.h. Until the
  // first call it names none.
  virtual void set_cluster_id(uint64_t cluster_id) = 0;
  // Those that servers have sent to any service of this node. A server keeps them across a restore.
  // Absent if the runtime's servers have no RevocationService, as in the simulator.
  [[nodiscard]] virtual std::optional<proto::CredentialRevocations> list_revocations() const {
    return {};
  }
};

}  // namespace epochfs
