#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>

#include "base/result.h"
#include "net/threaded_runtime.h"
#include "proto/cluster.pb.h"

namespace epochfs::net {

struct NetworkNodeOptions {
  std::filesystem::path credential_path;  // Written by CertificateAuthority::issue_credential.
  std::string listen_address;             // HOST:PORT, or empty for no listener. PORT may be 0.
  // The kernel refuses connections until NetworkNode::start_listening. A refusal by a service that
  // has not started yet would cost both ends a TLS handshake.
  bool is_listening_deferred = false;
  // Threads for bulk connections and handshakes. 0 derives the number from the core count.
  uint32_t bulk_thread_count = 0;
  std::filesystem::path revocation_path;  // Optional. See RevocationRegistry::use_file.
  bool adopts_revocations = true;         // Of the lists that servers send.
  bool is_backup_test = false;            // No connection joins two nodes that differ in it.

  // If set, outgoing connections are shaped as this LinkConditions file says.
  std::filesystem::path link_conditions_path;
  // This node's name in that file. A site's name stands for an unlisted node in that site.
  std::string node_name;
};

// The network endpoint of a process: its credential, its listener, and one runtime per service.
// Thread-safe.
//
// Usage: create the node and its runtimes; construct the protocol objects inside
// ThreadedRuntime::run_serialized; call stop; destroy the protocol objects; destroy the node.
// Its threads inherit the signal mask, and do not survive a fork.
class NetworkNode {
 public:
  // Loads the credential and binds the listener.
  [[nodiscard]] static Result<std::unique_ptr<NetworkNode>> create(
      const NetworkNodeOptions& options);

  // Calls stop. Every Connection and Timer must have been destroyed.
  virtual ~NetworkNode() = default;

  // Starts the runtime of `service_id`, which must not have one yet. It lives as long as the node.
  // Incoming connections for a service without a runtime or an accept handler are refused.
  virtual ThreadedRuntime& create_runtime(uint32_t service_id) = 0;

  // Call it once, and only with `is_listening_deferred` and a `listen_address`.
  [[nodiscard]] virtual Result<void> start_listening() = 0;

  // Closes the sockets, waits for the background work submitted so far, destroys pending tasks and
  // joins all threads. Afterwards no callback runs, and Runtime and Connection methods have no
  // effect. Idempotent. Must not be called from a task.
  virtual void stop() = 0;

  // No message passes to or from a revoked server. Those that a server sends need no call.
  virtual void add_revocations(const proto::CredentialRevocations& revocations) = 0;
  // See RevocationRegistry.
  [[nodiscard]] virtual Result<void> store_revocations() = 0;

  [[nodiscard]] virtual const proto::Credential& get_credential() const = 0;
  // Returns the bound HOST:PORT, or an empty string without a listener.
  [[nodiscard]] virtual std::string get_listen_address() const = 0;
};

}  // namespace epochfs::net
