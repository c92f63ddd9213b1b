#include "simulation/invariants/invariant_monitor.h"

#include <algorithm>
#include <utility>

#include "proto/message.pb.h"
#include "simulation/trace.h"
#include "simulation/violation.h"

namespace epochfs {
namespace {

constexpr size_t kMaxTracedMessageLength = 2000;
// Estimates, including the processing that typically goes with an allocation.
constexpr Duration kAllocationCost = std::chrono::nanoseconds(200);
constexpr Duration kAllocatedKibibyteCost = std::chrono::nanoseconds(250);

std::string describe_process(const SimulatedProcess* process) {
  return process == nullptr ? "?"
                            : fmt::format("{}/{}", process->get_options().address,
                                          process->get_options().service_id);
}

std::string describe_transmission(const Transmission& transmission) {
  const proto::Message& message = transmission.message;
  std::string text = message.ShortDebugString();
  if (proto::ChangeSet change_set;
      message.has_commit_request() &&
      change_set.ParseFromString(message.commit_request().change_set())) {
    for (proto::ObjectChange& object : *change_set.mutable_objects()) {
      for (proto::DataWrite& write : *object.mutable_writes()) {
        write.set_data(fmt::format("<{} bytes>", write.data().size()));
      }
    }
    text = fmt::format("request_id: {} commit {{ {} }}", message.request_id(),
                       change_set.ShortDebugString());
  }
  return fmt::format("{} > {} {}", describe_process(&transmission.sender),
                     describe_process(transmission.receiver),
                     text.substr(0, kMaxTracedMessageLength));
}

}  // namespace

InvariantMonitor::InvariantMonitor(SimulatedCluster& cluster, const InvariantOptions& options,
                                   FaultDrawer draw_fault)
    : cluster_(cluster),
      options_(options),
      raft_checker_(cluster, options.max_raft_batch_bytes),
      expiry_checker_(cluster),
      edge_checker_(cluster),
      checkers_{&raft_checker_, &expiry_checker_, &edge_checker_, &peer_checker_} {
  if (std::min(cluster.get_options().server_count, cluster.get_options().replica_count) >= 3) {
    checkers_.push_back(&quorum_checker_);
  }
  cluster.get_network().set_hooks(
      {.on_send = std::bind_front(&InvariantMonitor::check_send, this),
       .draw_fault = std::move(draw_fault),
       .on_delivery = std::bind_front(&InvariantMonitor::observe_delivery, this)});
  cluster.get_world().get_scheduler().set_task_observer(
      std::bind_front(&InvariantMonitor::check_task, this));
}

InvariantMonitor::~InvariantMonitor() {
  cluster_.get_network().set_hooks({});
  cluster_.get_world().get_scheduler().set_task_observer(nullptr);
}

void InvariantMonitor::expect_epochs_on_edges(Duration timeout) {
  SimulatedWorld& world = cluster_.get_world();
  for (const TestClient& client : cluster_.get_clients()) {
    if (!client.is_running() || !client.get_status().is_attached_to_edges) {
      continue;
    }
    world.schedule_task(timeout, [this, &client, earlier = client.get_status()] {
      if (client.is_running() && client.get_status().session_id == earlier.session_id &&
          earlier.accepted_sequence >
              std::max(client.get_status().committed_sequence,
                       edge_checker_.get_sent_sequence(earlier.session_id))) {
        record_result(make_violation("{} has sent sequence={} to no edge", client.get_address(),
                                     earlier.accepted_sequence));
      }
    });
  }
  world.schedule_task(timeout, [this, timeout] { expect_epochs_on_edges(timeout); });
}

void InvariantMonitor::record_result(const Result<void>& result) {
  if (result_ && !result) {
    const std::chrono::duration<double> time = cluster_.get_world().get_elapsed_time();
    result_ = make_violation("[{:.6f}] {}", time.count(), result.error().message);
  }
}

void InvariantMonitor::check_send(const Transmission& transmission) {
  const UncountedAllocationScope uncounted;
  for (MessageChecker* checker : checkers_) {
    if (const Result<void> result = checker->check_send(transmission); !result && result_) {
      record_result(
          make_violation("{}: {}", result.error().message, describe_transmission(transmission)));
    }
  }
}

void InvariantMonitor::observe_delivery(const Transmission& transmission) {
  const UncountedAllocationScope uncounted;
  TRACE_SIMULATION(spdlog::level::trace, cluster_.get_world(), "{}",
                   describe_transmission(transmission));
  for (MessageChecker* checker : checkers_) {
    checker->observe_delivery(transmission);
  }
  const proto::Message& message = transmission.message;
  if (message.shard_request().acquire().distinguishes_orphans()) {
    orphan_queries_.emplace(&transmission.sender, message.request_id());
  }
  // ETIMEDOUT is how a lagging replica answers the polling of fsck.
  const int error_number = message.failure().error_number();
  const bool is_snapshot_error =
      options_.has_snapshots &&
      (error_number == ENOSPC || error_number == EOPNOTSUPP || error_number == ESTALE) &&
      message.failure().message().find("snapshot") != std::string::npos;
  const bool is_refusal = message.has_failure() && error_number != ETIMEDOUT &&
                          !is_snapshot_error && !is_permitted_denial(transmission);
  if (result_ && (is_refusal || message.commit_reply().has_rejection())) {
    record_result(
        make_violation("an honest request was refused: {}", describe_transmission(transmission)));
  }
}

// A shard may replace EACCES with EIDRM only if the request has `distinguishes_orphans`.
bool InvariantMonitor::is_permitted_denial(const Transmission& transmission) const {
  const proto::Message& reply = transmission.message;
  return options_.is_denial_permitted &&
         (reply.failure().error_number() == EACCES ||
          (reply.failure().error_number() == EIDRM &&
           orphan_queries_.contains({transmission.receiver, reply.request_id()})));
}

void InvariantMonitor::check_task(const TaskGroup& group, const Work& work) {
  const Allocations allocations = thread_allocations;
  const Duration duration = kNominalWorkCosts.get_duration(work) +
                            Duration(kAllocationCost * allocations.count) +
                            Duration(kAllocatedKibibyteCost * allocations.size_bytes / kKiB);
  // The tasks of the world restart hosts and copy their disks.
  if (group.get_name() == kWorldTaskGroupName) {
    return;
  }
  total_task_duration_ += duration;
  if (work.read_count + work.scanned_count != 0) {
    reading_task_duration_ += duration;
  }
  if (duration <= longest_task_duration_) {
    return;
  }
  longest_task_duration_ = duration;
  const std::string description = fmt::format(
      "a task of {} costs duration_us={}: read_count={} scanned_count={} written_count={} "
      "message_count={} attempt_count={} size_bytes={} allocation_count={} allocated_bytes={}",
      group.get_name(), duration / std::chrono::microseconds(1), work.read_count,
      work.scanned_count, work.written_count, work.message_count, work.attempt_count,
      work.size_bytes, allocations.count, allocations.size_bytes);
  TRACE_SIMULATION(spdlog::level::debug, cluster_.get_world(), "longest so far: {}", description);
  if (duration > options_.max_task_duration) {
    record_result(make_violation("max_task_duration_ms={} is exceeded: {}",
                                 options_.max_task_duration / std::chrono::milliseconds(1),
                                 description));
  }
}

}  // namespace epochfs
