// The life cycle of a connection in SimulatedNetwork: handshake, delivery, timeout and closing.
#include "support/simulated_endpoint.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "proto/message.pb.h"
#include "support/allocation_counter.h"

namespace epochfs {
namespace {

// TCP's three messages, of which the last carries the first of TLS 1.3's three.
constexpr int kHandshakeMessageCount = 4;

}  // namespace

class SimulatedNetwork::EndpointHandle final : public Connection {
 public:
  EndpointHandle(SimulatedNetwork& network, EndpointPointer endpoint)
      : network_(network), endpoint_(std::move(endpoint)) {}
  EndpointHandle(const EndpointHandle&) = delete;
  EndpointHandle& operator=(const EndpointHandle&) = delete;
  ~EndpointHandle() override {
    if (!endpoint_->is_closed) {
      network_.close_endpoint(endpoint_);
    }
    endpoint_->handlers = {};
  }

  void set_handlers(Handlers handlers) override { endpoint_->handlers = std::move(handlers); }
  void send_shared_message(std::shared_ptr<const proto::Message> message) override {
    if (!endpoint_->is_closed && !endpoint_->is_reset) {
      network_.enqueue_message(endpoint_, *message);
    }
  }
  void set_stall_message(const std::shared_ptr<const proto::Message>& message) override {
    endpoint_->stall_message = message;
    endpoint_->stall_message_time = network_.scheduler_.get_elapsed_time();
    network_.schedule_stall_message(endpoint_);
  }
  [[nodiscard]] const proto::Credential& get_peer_credential() const override {
    CHECK(endpoint_->peer_process != nullptr, "the connection is not established");
    return endpoint_->peer_process->get_options().credential;
  }
  [[nodiscard]] std::optional<uint64_t> get_peer_cluster_id() const override {
    return endpoint_->cluster_id;
  }
  [[nodiscard]] uint64_t get_sent_bytes() const override { return endpoint_->sent_bytes; }
  [[nodiscard]] uint64_t get_received_bytes() const override { return endpoint_->received_bytes; }

 private:
  SimulatedNetwork& network_;
  EndpointPointer endpoint_;
};

std::unique_ptr<Connection> SimulatedNetwork::open_connection(SimulatedProcess& process,
                                                              const ConnectOptions& options) {
  ConnectOptions resolved = options;
  if (const auto entry = resolved_addresses_.find(options.address);
      entry != resolved_addresses_.end()) {
    resolved.address = entry->second;
  }
  const EndpointPointer endpoint = create_endpoint(process, resolved, resolved.address);
  endpoint->cluster_id = process.cluster_id_;
  schedule_handshake(endpoint);
  update_idle_timeout(endpoint);
  return std::make_unique<EndpointHandle>(*this, endpoint);
}

SimulatedNetwork::EndpointPointer SimulatedNetwork::create_endpoint(
    SimulatedProcess& process, const ConnectOptions& options, const std::string& peer_address) {
  auto endpoint = std::make_shared<Endpoint>(Endpoint{.id = ++last_endpoint_id_,
                                                      .process = &process,
                                                      .options = options,
                                                      .peer_address = peer_address});
  open_endpoints_.emplace(endpoint->id, endpoint);
  return endpoint;
}

void SimulatedNetwork::schedule_handshake(const EndpointPointer& initiator) {
  if (!std::exchange(initiator->has_pending_task, true)) {
    initiator->process->tasks_.schedule_task(kHandshakeMessageCount * draw_latency(*initiator),
                                             [this, initiator] { complete_handshake(initiator); });
  }
}

void SimulatedNetwork::complete_handshake(const EndpointPointer& initiator) {
  initiator->has_pending_task = false;
  const std::string& address = initiator->process->options_.address;
  const ConnectOptions& options = initiator->options;
  if (initiator->is_closed || initiator->is_reset || is_cut(address, options.address) ||
      is_cut(options.address, address)) {
    return;
  }
  const auto entry = processes_.find({options.address, options.service_id});
  SimulatedProcess* listener = entry == processes_.end() ? nullptr : entry->second;
  if (listener != nullptr &&
      (listener->is_running_ ? listener->is_paused() : !listener->has_power_)) {
    return;
  }
  if (listener == nullptr || !listener->is_running_ || !listener->accept_handler_) {
    fail_endpoint(initiator, {std::errc::connection_refused,
                              fmt::format("address={} refused the connection", options.address)});
    return;
  }
  if (const proto::Role role = listener->options_.credential.role();
      role != proto::ROLE_UNSPECIFIED && role != options.peer_role) {
    fail_endpoint(initiator, {std::errc::permission_denied,
                              fmt::format("address={} has an unexpected role", options.address)});
    return;
  }

  const EndpointPointer acceptor = create_endpoint(*listener, options, address);
  acceptor->connection_id = initiator->connection_id;
  acceptor->cluster_id = initiator->cluster_id;
  acceptor->peer = initiator;
  acceptor->peer_process = initiator->process;
  initiator->peer = acceptor;
  initiator->peer_process = listener;
  const Duration now = scheduler_.get_elapsed_time();
  acceptor->incoming_segments = std::exchange(initiator->unsent_segments, {});
  for (Endpoint::Segment& segment : acceptor->incoming_segments) {
    segment.arrival_time = std::max(now, segment.departure_time) + draw_latency(*initiator);
  }
  update_idle_timeout(initiator);
  schedule_delivery(acceptor);
  const Runtime::AcceptHandler accept_handler = listener->accept_handler_;
  accept_handler(std::make_unique<EndpointHandle>(*this, acceptor));
}

void SimulatedNetwork::enqueue_message(const EndpointPointer& sender,
                                       const proto::Message& message) {
  std::string payload = message.SerializeAsString();
  if (payload.size() > kMaxMessageBytes) {
    reset_endpoint(sender, Duration(0),
                   {std::errc::message_size, fmt::format("size_bytes={} exceeds the limit of {}",
                                                         payload.size(), kMaxMessageBytes)});
    return;
  }
  sender->sent_bytes += payload.size();
  if (hooks_.on_send) {
    hooks_.on_send(
        {*sender->process, sender->peer_process, sender->connection_id, payload.size(), message});
  }
  TaskGroup& tasks = sender->process->tasks_;
  // Another thread encodes the messages of a bulk connection.
  tasks.charge_work(
      {.message_count = 1, .size_bytes = sender->options.is_bulk ? 0 : payload.size()});
  Duration departure_time = std::max(sender->last_departure_time, tasks.get_thread_time());
  if (const uint64_t bytes_per_second = get_link(*sender).bytes_per_second; bytes_per_second > 0) {
    departure_time += Duration(payload.size() * std::nano::den / bytes_per_second);
  }
  sender->last_departure_time = departure_time;
  Endpoint::Segment segment{departure_time, departure_time + draw_latency(*sender),
                            std::move(payload)};
  if (sender->peer == nullptr) {
    sender->unsent_segments.push_back(std::move(segment));
  } else if (!sender->peer->is_closed) {
    sender->peer->incoming_segments.push_back(std::move(segment));
    schedule_delivery(sender->peer);
  }
}

void SimulatedNetwork::schedule_stall_message(const EndpointPointer& sender) {
  if (sender->stall_message == nullptr || sender->is_closed || sender->is_reset ||
      std::exchange(sender->has_stall_task, true)) {
    return;
  }
  const Duration stall = scheduler_.get_elapsed_time() - sender->stall_message_time;
  const Duration delay = kStallMessageInterval - (stall % kStallMessageInterval);
  transport_tasks_.schedule_task(delay, [this, sender] {
    sender->has_stall_task = false;
    const Duration stall_duration = scheduler_.get_elapsed_time() - sender->stall_message_time;
    if (stall_duration >= kStallMessageInterval) {
      send_stall_message(sender);
    }
    if (stall_duration < kMaxStallDuration) {
      schedule_stall_message(sender);
    }
  });
}

void SimulatedNetwork::send_stall_message(const EndpointPointer& sender) {
  const EndpointPointer& receiver = sender->peer;
  if (sender->stall_message == nullptr || sender->is_reset || sender->process->is_paused() ||
      receiver == nullptr || receiver->is_closed) {
    return;
  }
  // It precedes the messages that the running task sends later in simulated time.
  const Duration now = scheduler_.get_elapsed_time();
  auto& segments = receiver->incoming_segments;
  const auto later = std::ranges::find_if(
      segments, [&](const auto& segment) { return segment.departure_time > now; });
  if (later == segments.begin()) {
    receiver->has_pending_task = false;
  }
  segments.insert(later,
                  {now, now + draw_latency(*sender), sender->stall_message->SerializeAsString()});
  schedule_delivery(receiver);
}

void SimulatedNetwork::schedule_delivery(const EndpointPointer& receiver) {
  if (receiver->has_pending_task || receiver->incoming_segments.empty()) {
    return;
  }
  receiver->has_pending_task = true;
  receiver->process->tasks_.schedule_task_at(receiver->incoming_segments.front().arrival_time,
                                             [this, receiver] { deliver_message(receiver); });
}

void SimulatedNetwork::deliver_message(const EndpointPointer& receiver) {
  receiver->has_pending_task = false;
  if (receiver->is_reset || receiver->incoming_segments.empty() ||
      is_cut(receiver->peer_address, receiver->process->options_.address)) {
    return;
  }
  if (receiver->incoming_segments.front().arrival_time > scheduler_.get_elapsed_time()) {
    schedule_delivery(receiver);
    return;
  }
  Endpoint::Segment segment = std::move(receiver->incoming_segments.front());
  receiver->incoming_segments.pop_front();
  if (segment.is_end_of_stream) {
    fail_endpoint(receiver, {std::errc::connection_reset, "the peer closed the connection"});
    return;
  }
  proto::Message message;
  CHECK(message.ParseFromString(segment.payload), "a string field holds invalid UTF-8");
  if (receiver->options.is_bulk) {
    thread_allocations = {};  // Another thread decodes the message.
  }
  const Transmission transmission{*receiver->peer_process, receiver->process,
                                  receiver->connection_id, segment.payload.size(), message};
  const DeliveryFault fault = hooks_.draw_fault ? hooks_.draw_fault(transmission) : DeliveryFault();
  if (std::exchange(receiver->are_keepalives_delayed, fault.delays_keepalives) !=
      fault.delays_keepalives) {
    update_idle_timeout(receiver);
  }
  if (fault.delay > Duration(0)) {
    segment.arrival_time = scheduler_.get_elapsed_time() + fault.delay;
    receiver->incoming_segments.push_front(std::move(segment));
    schedule_delivery(receiver);
    return;
  }
  if (fault.is_connection_reset ||
      (message_filter_ && !message_filter_(*receiver->peer_process, *receiver->process, message))) {
    fail_endpoint(receiver, {std::errc::connection_reset, "the filter rejected a message"});
    return;
  }
  // The filter may have crashed the receiver.
  if (receiver->is_closed) {
    return;
  }
  if (hooks_.on_delivery) {
    hooks_.on_delivery(transmission);
  }
  receiver->received_bytes += segment.payload.size();
  receiver->process->tasks_.charge_work({.message_count = 1, .size_bytes = segment.payload.size()});
  schedule_delivery(receiver);
  if (const auto on_message = receiver->handlers.on_message) {
    on_message(std::move(message));
  }
}

void SimulatedNetwork::update_idle_timeout(const EndpointPointer& endpoint) {
  const EndpointPointer& peer = endpoint->peer;
  const bool receives_keepalives =
      peer != nullptr && !peer->is_closed && !peer->process->is_paused() &&
      !endpoint->are_keepalives_delayed &&
      !is_cut(endpoint->peer_address, endpoint->process->options_.address);
  TaskGroup& tasks = endpoint->process->tasks_;
  if (receives_keepalives) {
    tasks.cancel_task(std::exchange(endpoint->timeout_task_id, 0));
  } else if (endpoint->timeout_task_id == 0) {
    // On an established connection, part of the timeout has passed since the last keepalive.
    const Duration timeout = endpoint->options.idle_timeout;
    const Duration delay =
        peer == nullptr ? timeout : random_.draw_duration(timeout * 2 / 3, timeout);
    endpoint->timeout_task_id = tasks.schedule_task(delay, [this, endpoint] {
      fail_endpoint(endpoint, {std::errc::timed_out,
                               fmt::format("address={} timed out", endpoint->peer_address)});
    });
  }
}

void SimulatedNetwork::close_endpoint(const EndpointPointer& endpoint) {
  endpoint->is_closed = true;
  endpoint->incoming_segments.clear();
  endpoint->process->tasks_.cancel_task(std::exchange(endpoint->timeout_task_id, 0));
  open_endpoints_.erase(endpoint->id);
  const EndpointPointer peer = std::exchange(endpoint->peer, nullptr);
  if (peer == nullptr || peer->is_closed) {
    return;
  }
  const Duration now = scheduler_.get_elapsed_time();
  auto& segments = peer->incoming_segments;
  // What has not left the host yet may be dropped, and is dropped by a power loss.
  while (!segments.empty() && segments.back().departure_time >= now &&
         (!endpoint->process->has_power_ || random_.draw_chance(50))) {
    segments.pop_back();
  }
  if (endpoint->process->has_power_) {
    const Duration close_time = endpoint->process->tasks_.get_thread_time();
    segments.push_back(
        {close_time, close_time + draw_latency(*endpoint), {}, /*is_end_of_stream=*/true});
    schedule_delivery(peer);
  }
  update_idle_timeout(peer);
}

void SimulatedNetwork::fail_endpoint(const EndpointPointer& endpoint, const Error& error) {
  if (endpoint->is_closed) {
    return;
  }
  close_endpoint(endpoint);
  if (const auto on_closed = endpoint->handlers.on_closed) {
    on_closed(error);
  }
}

void SimulatedNetwork::reset_endpoint(const EndpointPointer& endpoint, Duration delay,
                                      const Error& error) {
  endpoint->is_reset = true;
  endpoint->process->tasks_.schedule_task(
      delay, [this, endpoint, error] { fail_endpoint(endpoint, error); });
}

}  // namespace epochfs
