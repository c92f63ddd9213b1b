#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "runtime/connection.h"
#include "support/event_scheduler.h"
#include "support/seeded_random.h"
#include "support/simulated_process.h"

namespace epochfs {

// Applies to each direction separately.
struct LinkOptions {
  Duration latency = std::chrono::microseconds(100);  // One way.
  Duration jitter = std::chrono::microseconds(50);    // The maximum random addition to `latency`.
  uint64_t bytes_per_second = 0;                      // For each connection. 0 is unlimited.
};

// A message at the instant at which it is sent or delivered.
struct Transmission {
  const SimulatedProcess& sender;
  const SimulatedProcess* receiver;  // Null for a message that is sent before the handshake ends.
  uint64_t connection_id;            // The same in both directions, and never reused.
  uint64_t size_bytes;
  const proto::Message& message;
};

// What happens to a message that is about to be delivered.
struct DeliveryFault {
  Duration delay{0};  // Like a retransmission, it also delays the later messages of the connection.
  bool is_connection_reset = false;
  bool delays_keepalives = false;  // The receiver's idle timeout runs during `delay`.
};

// Each hook is optional. None may crash a process or change the network before it returns.
struct NetworkHooks {
  std::function<void(const Transmission&)> on_send;
  // A delayed message is passed to it again.
  std::function<DeliveryFault(const Transmission&)> draw_fault;
  std::function<void(const Transmission&)> on_delivery;
};

// TCP connections between simulated processes. Messages keep their order within a connection and
// overtake those of other connections. A cut delays them until it heals or an end times out.
// Keepalives are not events: a timeout is scheduled only while they could not arrive.
class SimulatedNetwork {
 public:
  // Sees each message just before its delivery, and may change it. Returning false resets the
  // connection instead.
  using MessageFilter = std::function<bool(const SimulatedProcess& sender,
                                           const SimulatedProcess& receiver, proto::Message&)>;

  SimulatedNetwork(EventScheduler& scheduler, uint64_t seed);

  void set_default_link(const LinkOptions& options) { default_link_ = options; }
  void set_link(const std::string& address, const std::string& other_address,
                const LinkOptions& options);
  void set_message_filter(MessageFilter filter) { message_filter_ = std::move(filter); }
  void set_hooks(NetworkHooks hooks) { hooks_ = std::move(hooks); }

  // From now on, connections to `address` lead to the host `resolved_address`.
  void set_resolved_address(const std::string& address, const std::string& resolved_address) {
    resolved_addresses_[address] = resolved_address;
  }

  void cut_one_way(const std::string& source_address, const std::string& destination_address);
  // Cuts both directions between each of `addresses` and each of `other_addresses`.
  void cut_between(const std::vector<std::string>& addresses,
                   const std::vector<std::string>& other_addresses);
  // Cuts both directions between `addresses` and all other hosts that exist now.
  void isolate_hosts(const std::vector<std::string>& addresses);
  void heal_all_cuts();
  // Closes both ends of each connection of the host and drops the messages in flight.
  void reset_connections(const std::string& address);

 private:
  friend class SimulatedProcess;
  struct Endpoint;
  class EndpointHandle;
  using EndpointPointer = std::shared_ptr<Endpoint>;
  using AddressPair = std::pair<std::string, std::string>;  // Source and destination.

  void register_process(SimulatedProcess& process);
  std::unique_ptr<Connection> open_connection(SimulatedProcess& process,
                                              const ConnectOptions& options);
  void close_connections_of(const SimulatedProcess& process);
  // Reacts to a change of the cuts or of the state of a process.
  void update_connections();

  EndpointPointer create_endpoint(SimulatedProcess& process, const ConnectOptions& options,
                                  const std::string& peer_address);
  void schedule_handshake(const EndpointPointer& initiator);
  void complete_handshake(const EndpointPointer& initiator);
  void enqueue_message(const EndpointPointer& sender, const proto::Message& message);
  void schedule_stall_message(const EndpointPointer& sender);
  void send_stall_message(const EndpointPointer& sender);
  void schedule_delivery(const EndpointPointer& receiver);
  void deliver_message(const EndpointPointer& receiver);
  void update_idle_timeout(const EndpointPointer& endpoint);
  void close_endpoint(const EndpointPointer& endpoint);
  void fail_endpoint(const EndpointPointer& endpoint, const Error& error);
  void reset_endpoint(const EndpointPointer& endpoint, Duration delay, const Error& error);

  [[nodiscard]] bool is_cut(const std::string& source, const std::string& destination) const;
  [[nodiscard]] const LinkOptions& get_link(const Endpoint& endpoint) const;
  [[nodiscard]] Duration draw_latency(const Endpoint& endpoint);
  [[nodiscard]] std::vector<EndpointPointer> list_open_endpoints() const;

  EventScheduler& scheduler_;
  TaskGroup transport_tasks_;  // They run also while the thread of their process is busy.
  SeededRandom random_;
  LinkOptions default_link_;
  std::map<AddressPair, LinkOptions> links_;
  std::map<std::string, std::string> resolved_addresses_;
  std::set<AddressPair> cuts_;
  MessageFilter message_filter_;
  NetworkHooks hooks_;
  std::map<std::pair<std::string, uint32_t>, SimulatedProcess*> processes_;
  std::map<uint64_t, EndpointPointer> open_endpoints_;
  uint64_t last_endpoint_id_ = 0;
};

}  // namespace epochfs
