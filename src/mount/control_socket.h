#pragma once

#include <sys/types.h>

#include <atomic>
#include <filesystem>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <nlohmann/json.hpp>
#include <string>
#include <thread>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "mount/opened_path.h"
#include "system/mount_table.h"

// Commands reach the daemon of a mount through an abstract Unix socket that is named after the
// device number of the mount. A connection carries one request and one reply, each a line of JSON.
// Any user can bind such a name. If another has done so, the daemon appends a random suffix, and
// commands find it in /proc/net/unix.
// A command in another network namespace hands the daemon one end of a socket pair instead.

namespace epochfs::mount {

struct ControlRequest {
  nlohmann::json arguments;
  bool is_from_root = false;
  uid_t user_id = 0;
  gid_t group_id = 0;
  std::vector<gid_t> supplementary_group_ids{};
  std::vector<OpenedObject> objects{};  // Of the passed descriptors. All belong to this daemon.
};

// Must be called once, from any thread. It may outlive the server.
using ControlReplyCallback = std::function<void(Result<nlohmann::json>)>;
// Called on a thread of the server. It must not block.
using ControlHandler = std::function<void(const ControlRequest&, ControlReplyCallback)>;
using ControlHandlers = std::map<std::string, ControlHandler>;  // By command name.

class ControlServer {
 public:
  // Unless `admits_all_users`, only root is served.
  [[nodiscard]] static Result<std::unique_ptr<ControlServer>> start(const system::MountEntry& mount,
                                                                    bool admits_all_users,
                                                                    ControlHandlers handlers);
  // Closes all connections, also those that wait for a reply.
  ~ControlServer();

  // Serves the `socket` of a process whose main thread has sent kControlHandoverCommand.
  // Thread-safe.
  [[nodiscard]] Result<void> adopt_connection(pid_t process_id, uid_t user_id, int socket);

 private:
  struct Peer {
    FileDescriptor socket;
    uid_t user_id = 0;
    std::atomic<bool> is_finished = false;
    std::jthread thread;
  };

  ControlServer(FileDescriptor listener, std::string device_number, bool admits_all_users,
                ControlHandlers handlers);

  void accept_connections();
  void erase_finished_peers();
  void add_peer(FileDescriptor socket, uid_t user_id);
  // Other users cannot exhaust the connections of root.
  [[nodiscard]] bool has_peer_capacity(uid_t user_id) const;
  [[nodiscard]] Result<nlohmann::json> serve_request(int socket, uid_t user_id) const;

  FileDescriptor listener_;
  std::string device_number_;
  bool admits_all_users_;
  ControlHandlers handlers_;
  std::mutex peers_mutex_;
  std::list<Peer> peers_;
  std::thread accept_thread_;
};

// Sends `command` to the daemon of `mount` and waits for the reply, however long that takes. Fails
// with ECONNREFUSED if the daemon is dead. It passes up to two `descriptors`.
[[nodiscard]] Result<nlohmann::json> send_control_request(const system::MountEntry& mount,
                                                          const std::string& command,
                                                          const nlohmann::json& arguments = {},
                                                          const std::vector<int>& descriptors = {});

// Returns whether root or the owner listens on the socket of `mount`. Does not wait for it.
[[nodiscard]] bool has_control_listener(const system::MountEntry& mount);

}  // namespace epochfs::mount
