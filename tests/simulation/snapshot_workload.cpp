#include "simulation/snapshot_workload.h"

#include "base/probe.h"
#include "proto/message.pb.h"
#include "simulation/final_audit.h"
#include "simulation/violation.h"

namespace epochfs {
namespace {

constexpr int kCreationCount = 24;
constexpr int kDeletionCount = 12;

}  // namespace

SnapshotWorkload::SnapshotWorkload(SimulatedCluster& cluster, const Scenario& scenario,
                                   std::deque<WorkloadClient>& clients)
    : cluster_(cluster), clients_(clients), requester_(cluster.add_raw_client()) {
  SimulatedWorld& world = cluster.get_world();
  for (int index = 0; index < kCreationCount + kDeletionCount; ++index) {
    world.schedule_task(
        world.get_random().draw_duration(Duration(0), scenario.duration),
        [this, index] { index < kCreationCount ? create_snapshot() : delete_snapshot(); });
  }
}

void SnapshotWorkload::record_batch(const server::CommittedBatch& batch) {
  for (Sequence sequence = batch.first_sequence; sequence <= batch.last_sequence; ++sequence) {
    if (server::CommittedBatch& known = batches_[batch.session_id][sequence];
        known.term <= batch.term) {
      known = batch;
    }
  }
}

void SnapshotWorkload::create_snapshot() {
  SeededRandom& random = cluster_.get_world().get_random();
  Snapshot snapshot{.is_named = random.draw_chance(50)};
  for (WorkloadClient& client : clients_) {
    if (client.get_test_client().is_running()) {
      const client::ClientStatus status = client.get_test_client().get_status();
      snapshot.min_sequences[status.session_id] = status.committed_sequence;
    }
  }
  proto::Message message;
  proto::CreateSnapshotRequest& request = *message.mutable_snapshot_request()->mutable_create();
  request.set_request_id(random.draw_number());
  request.set_name(std::to_string(request.request_id()));
  request.set_kind(snapshot.is_named ? proto::SNAPSHOT_KIND_NAMED : proto::SNAPSHOT_KIND_BACKUP);
  ++pending_request_count_;
  requester_.send_request(cluster_.get_cluster_map(), kRootShardId, message,
                          [this, snapshot](const Result<proto::Message>& reply) {
                            --pending_request_count_;
                            if (reply) {
                              snapshots_[reply->snapshot_catalog().snapshots(0).number()] =
                                  snapshot;
                            }
                          });
}

void SnapshotWorkload::delete_snapshot() {
  if (snapshots_.empty()) {
    return;
  }
  const uint64_t number = cluster_.get_world().get_random().draw_element(snapshots_).first;
  snapshots_.erase(number);
  proto::Message message;
  message.mutable_snapshot_request()->set_deleted_number(number);
  ++pending_request_count_;
  requester_.send_request(cluster_.get_cluster_map(), kRootShardId, message,
                          [this](const Result<proto::Message>&) { --pending_request_count_; });
}

Result<void> SnapshotWorkload::read_and_delete_snapshots(TestClient& reader, Duration timeout) {
  if (!cluster_.get_world().run_until([&] { return pending_request_count_ == 0; }, timeout)) {
    return make_violation("a snapshot request is stuck");
  }
  for (auto& [number, snapshot] : snapshots_) {
    if (Result<SnapshotContent> content = read_snapshot_content(cluster_, reader, number)) {
      PROBE("simulation.snapshot_read");
      snapshot.content = *std::move(content);
    } else if (snapshot.is_named || content.error().code != static_cast<std::errc>(ESTALE)) {
      return make_violation("snapshot number={}: {}", number, content.error().message);
    }
  }
  RETURN_IF_ERROR(check_file_system(reader));
  proto::Message request;
  request.mutable_snapshot_request();
  ASSIGN_OR_RETURN(const proto::Message reply, cluster_.send_request(kRootShardId, request));
  for (const proto::Snapshot& snapshot : reply.snapshot_catalog().snapshots()) {
    request.mutable_snapshot_request()->set_deleted_number(snapshot.number());
    RETURN_IF_ERROR(cluster_.send_request(kRootShardId, request));
  }
  return {};
}

Result<void> SnapshotWorkload::add_facts(HistoryFacts& facts) const {
  facts.may_retain_space = true;
  for (const auto& [number, snapshot] : snapshots_) {
    std::map<SessionId, Sequence> last_sequences;
    for (const auto& [session_id, batches] : batches_) {
      Sequence& last_sequence = last_sequences[session_id];
      for (const auto& [sequence, batch] : batches) {
        if (sequence <= facts.committed_sequences[session_id] && batch.snapshot_number < number &&
            ++last_sequence != sequence) {
          return make_violation("snapshot number={} has no prefix of session_id={}", number,
                                session_id);
        }
      }
    }
    for (const auto& [session_id, sequence] : snapshot.min_sequences) {
      if (session_id != 0 && last_sequences[session_id] < sequence) {
        return make_violation("snapshot number={} lacks the committed sequence={} of session_id={}",
                              number, sequence, session_id);
      }
    }
    if (snapshot.content) {
      facts.snapshots.push_back({number, std::move(last_sequences), *snapshot.content});
    }
  }
  return {};
}

}  // namespace epochfs
