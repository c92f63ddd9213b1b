#include "simulation/message_faults.h"

#include "base/probe.h"
#include "proto/message.pb.h"
#include "simulation/trace.h"

namespace epochfs {
namespace {

// It exceeds the timeouts of elections and of requests between leaders, but not of a connection.
constexpr Duration kMaxDelay = std::chrono::milliseconds(2500);

}  // namespace

MessageFaults::MessageFaults(SimulatedWorld& world, const Scenario& scenario,
                             std::function<void(const std::string&)> inject_host_fault)
    : world_(world), scenario_(scenario), inject_host_fault_(std::move(inject_host_fault)) {}

DeliveryFault MessageFaults::draw_fault(const Transmission& transmission) {
  if (is_stopped_ || scenario_.faulty_message_type_percent == 0) {
    return {};
  }
  SeededRandom& random = world_.get_random();
  const MessageType type = get_message_type(transmission);
  const auto [next_time, is_new] = next_fault_times_.try_emplace(type, Duration::max());
  if (is_new && random.draw_chance(scenario_.faulty_message_type_percent)) {
    next_time->second = Duration(0);
  }
  if (world_.get_elapsed_time() < next_time->second || random.draw_chance(50)) {
    return {};
  }
  next_time->second =
      world_.get_elapsed_time() + random.draw_duration(Duration(0), scenario_.duration / 2);
  const uint64_t percentile = random.draw_below(100);
  const DeliveryFault fault = {
      .delay = percentile < 50 ? random.draw_duration(Duration(1), kMaxDelay) : Duration(0),
      .is_connection_reset = percentile >= 65};
  PROBE("simulation.fault.message");
  TRACE_SIMULATION(spdlog::level::debug, world_,
                   "fault=message type={}.{} sender={} receiver={} delay_ms={} is_reset={}",
                   type.first, type.second, transmission.sender.get_options().address,
                   transmission.receiver->get_options().address,
                   fault.delay / std::chrono::milliseconds(1), fault.is_connection_reset);
  if (fault.delay == Duration(0) && !fault.is_connection_reset) {
    const SimulatedProcess& target =
        random.draw_chance(50) ? transmission.sender : *transmission.receiver;
    world_.schedule_task(Duration(0),
                         [this, &target] { inject_host_fault_(target.get_options().address); });
  }
  return fault;
}

// Many peer replies are empty, so the type of a peer reply is that of its request.
MessageFaults::MessageType MessageFaults::get_message_type(const Transmission& transmission) {
  const proto::Message& message = transmission.message;
  const std::pair request_key(transmission.connection_id, message.request_id());
  switch (message.body_case()) {
    case proto::Message::kRaft:
      return {message.body_case(), message.raft().body_case()};
    case proto::Message::kShardRequest:
      return {message.body_case(), message.shard_request().body_case()};
    case proto::Message::kPeerRequest:
      peer_request_cases_[request_key] = message.peer_request().body_case();
      return {message.body_case(), message.peer_request().body_case()};
    case proto::Message::kPeerReply: {
      const auto request = peer_request_cases_.extract(request_key);
      return {message.body_case(), request ? request.mapped() : 0};
    }
    default:
      return {message.body_case(), 0};
  }
}

}  // namespace epochfs
