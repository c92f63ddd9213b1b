#include "server/snapshot/snapshot_controller.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/metrics.h"
#include "base/probe.h"
#include "model/cluster_map.h"
#include "model/name.h"
#include "server/coordinator/session_context.h"

namespace epochfs::server {
namespace {

using namespace std::chrono_literals;

// Bounds the lookups of a read, and the size of the catalog.
constexpr uint32_t kMaxSnapshotCount = 256;
// How soon the catalog shows that a shard has dropped a snapshot.
constexpr Duration kPollInterval = 5s;
constexpr std::chrono::milliseconds kMinScheduleInterval = 1s;
constexpr std::chrono::milliseconds kMaxScheduleInterval = std::chrono::days(366);

std::string encode_catalog_key() { return encode_record_key(RecordPrefix::kSnapshot, {0}); }

bool is_complete(const proto::Snapshot& snapshot) { return snapshot.shard_count() != 0; }

bool is_scheduled(const proto::Snapshot& snapshot) {
  return snapshot.kind() == proto::SNAPSHOT_KIND_SCHEDULED;
}

bool lacks_reservation(const proto::Snapshot& snapshot) {
  return snapshot.kind() == proto::SNAPSHOT_KIND_NAMED && !is_complete(snapshot);
}

void count_space_deletions(uint64_t count) {
  COUNT_METRIC("snapshots_deleted_for_space_total",
               "Snapshots that were deleted early or refused, for lack of space.", count);
}

void report_space_deletion(const proto::Snapshot& snapshot) {
  spdlog::warn("deleting snapshot name={:?} number={} for lack of space", snapshot.name(),
               snapshot.number());
  count_space_deletions(1);
}

}  // namespace

SnapshotController::SnapshotController(ShardContext& context, SnapshotService& root_service,
                                       bool may_create)
    : context_(context),
      root_service_(root_service),
      may_create_(may_create),
      catalog_(
          load_message_record<proto::SnapshotCatalog>(context.get_records(), encode_catalog_key())
              .value_or(proto::SnapshotCatalog())),
      timer_(context.get_runtime()) {
  count_space_deletions(0);
  if (catalog_.ByteSizeLong() != 0) {
    publish_catalog();
    start_next_round();
  }
}

Result<void> SnapshotController::handle_request(const proto::SnapshotRequest& request,
                                                const Requester& requester) {
  if (request.action_case() != proto::SnapshotRequest::ACTION_NOT_SET &&
      !has_format_version(context_.get_cluster_map(), kSnapshotFormatVersion)) {
    return make_error(std::errc::operation_not_supported,
                      "snapshots need format_version={}; finish the upgrade of the cluster",
                      kSnapshotFormatVersion);
  }
  if (!may_create_ && (request.has_create() || request.has_schedule())) {
    return make_error(std::errc::operation_not_supported,
                      "snapshots cannot be created or scheduled, because no command can read one");
  }
  if (request.has_create()) {
    RETURN_IF_ERROR(request_creation(request.create()));
    waiters_[request.create().request_id()].add_requester(requester);
    answer_creations();
    return {};
  }
  if (request.has_schedule()) {
    RETURN_IF_ERROR(set_schedule(request.schedule()));
  } else if (const SnapshotNumber number = request.deleted_number(); number != 0) {
    if (is_in_use(number)) {
      return make_error(std::errc::device_or_resource_busy, "a clone is reading the snapshot");
    }
    delete_snapshots([&](const proto::Snapshot& snapshot) { return snapshot.number() == number; });
    publish_catalog();
  }
  send_reply_after_commit(context_, requester, make_reply([](const proto::Snapshot& snapshot) {
                            return snapshot.kind() != proto::SNAPSHOT_KIND_CLONE;
                          }));
  return {};
}

Result<void> SnapshotController::request_creation(const proto::CreateSnapshotRequest& request) {
  const auto count_snapshots = [&](const Filter& filter) {
    return std::ranges::count_if(catalog_.snapshots(), filter) +
           std::ranges::count_if(requested_, filter);
  };
  if (count_snapshots(
          [&](const auto& other) { return other.request_id() == request.request_id(); }) != 0) {
    return {};
  }
  if (request.kind() == proto::SNAPSHOT_KIND_CLONE) {
    if (!clone_sources_.contains(request.request_id())) {
      return make_error(std::errc::operation_canceled, "job_id={} has ended", request.request_id());
    }
  } else {
    RETURN_IF_ERROR(validate_name(request.name()));
    if (count_snapshots([&](const auto& other) { return other.name() == request.name(); }) != 0) {
      return make_error(std::errc::file_exists, "snapshot {:?} exists", request.name());
    }
    if (request.kind() != proto::SNAPSHOT_KIND_SCHEDULED && count_snapshots([&](const auto& other) {
                                                              return other.kind() == request.kind();
                                                            }) >= kMaxSnapshotCount) {
      return make_error(std::errc::too_many_links, "the limit of {} snapshots is reached",
                        kMaxSnapshotCount);
    }
  }
  proto::Snapshot& snapshot = requested_.emplace_back();
  snapshot.set_name(request.name());
  snapshot.set_kind(request.kind());
  snapshot.set_request_id(request.request_id());
  start_next_round();
  return {};
}

Result<void> SnapshotController::set_schedule(const proto::SnapshotSchedule& schedule) {
  if (schedule.keep_count() > kMaxSnapshotCount ||
      (schedule.keep_count() != 0 &&
       (std::cmp_less(schedule.interval_ms(), kMinScheduleInterval.count()) ||
        std::cmp_greater(schedule.interval_ms(), kMaxScheduleInterval.count())))) {
    return make_error(std::errc::invalid_argument,
                      "interval_ms={} must be between a second and a year, and keep_count={} at "
                      "most {}",
                      schedule.interval_ms(), schedule.keep_count(), kMaxSnapshotCount);
  }
  *catalog_.mutable_schedule() = schedule;
  timer_.cancel();
  publish_catalog();
  return {};
}

bool SnapshotController::is_schedule_running() const {
  return may_create_ && catalog_.schedule().keep_count() != 0;
}

void SnapshotController::start_timer() {
  Duration delay = kPollInterval;
  if (is_schedule_running()) {
    const Duration age(context_.get_runtime().get_wall_time_ns() -
                       catalog_.last_scheduled_time_ns());
    delay = std::clamp<Duration>(std::chrono::milliseconds(catalog_.schedule().interval_ms()) - age,
                                 100ms, kPollInterval);
  }
  if (!timer_.is_pending() && (is_schedule_running() || !catalog_.snapshots().empty())) {
    timer_.start_once(delay, [this] {
      run_schedule();
      publish_catalog();
    });
  }
}

void SnapshotController::run_schedule() {
  Runtime& runtime = context_.get_runtime();
  const int64_t time_ns = runtime.get_wall_time_ns();
  if (!is_schedule_running() || std::ranges::any_of(requested_, is_scheduled) ||
      std::chrono::abs(Duration(time_ns - catalog_.last_scheduled_time_ns())) <
          std::chrono::milliseconds(catalog_.schedule().interval_ms())) {
    return;
  }
  proto::CreateSnapshotRequest request;
  request.set_name(fmt::format("scheduled-{:%Y%m%dT%H%M%SZ}", fmt::gmtime(Duration(time_ns) / 1s)));
  request.set_kind(proto::SNAPSHOT_KIND_SCHEDULED);
  request.set_request_id(runtime.generate_random_number());
  if (request_creation(request)) {
    catalog_.set_last_scheduled_time_ns(time_ns);
  }
}

void SnapshotController::expire_for_space(SnapshotNumber number) {
  delete_snapshots([&](const proto::Snapshot& snapshot) {
    const bool is_expired = snapshot.number() == number && number == catalog_.expendable_number();
    if (is_expired) {
      PROBE("snapshot.expired_for_space");
      report_space_deletion(snapshot);
    }
    return is_expired;
  });
  publish_catalog();
}

const proto::Snapshot* SnapshotController::find_snapshot(std::string_view name) const {
  const auto snapshot = std::ranges::find(catalog_.snapshots(), name, &proto::Snapshot::name);
  return !name.empty() && snapshot != catalog_.snapshots().end() && is_complete(*snapshot)
             ? &*snapshot
             : nullptr;
}

void SnapshotController::set_clone_sources(std::map<uint64_t, SnapshotNumber> sources) {
  const bool is_changed = std::exchange(clone_sources_, sources) != sources;
  if (delete_snapshots([&](const proto::Snapshot& snapshot) {
        return snapshot.kind() == proto::SNAPSHOT_KIND_CLONE &&
               !sources.contains(snapshot.request_id());
      }) ||
      is_changed) {
    publish_catalog();
  }
}

void SnapshotController::start_next_round() {
  if (!round_calls_.empty()) {
    return;
  }
  if (!std::ranges::all_of(catalog_.snapshots(), is_complete)) {
    drain_outboxes();
  } else if (!requested_.empty()) {
    store_catalog();
    proto::SnapshotSyncRequest request;
    request.set_needs_headroom(true);
    start_round(std::move(request), [this] { cut_snapshots(); });
  }
}

void SnapshotController::start_round(proto::SnapshotSyncRequest request, Task on_finished) {
  call_shards(std::move(request), round_calls_, [this, on_finished = std::move(on_finished)] {
    on_finished();
    start_next_round();
  });
}

void SnapshotController::cut_snapshots() {
  for (proto::Snapshot& snapshot : std::exchange(requested_, {})) {
    catalog_.set_last_number(catalog_.last_number() + 1);
    snapshot.set_number(catalog_.last_number());
    snapshot.set_time_ns(context_.get_runtime().get_wall_time_ns());
    *catalog_.add_snapshots() = std::move(snapshot);
  }
  store_catalog();
  root_service_.observe_number(catalog_.last_number());
}

void SnapshotController::drain_outboxes() {
  drained_shard_count_ = context_.get_cluster_map().shards_size();
  proto::SnapshotSyncRequest request;
  request.set_drained_number(catalog_.last_number());
  start_round(std::move(request), [this] { reserve_space(); });
}

void SnapshotController::reserve_space() {
  proto::SnapshotSyncRequest request;
  for (const proto::Snapshot& snapshot : catalog_.snapshots()) {
    if (lacks_reservation(snapshot)) {
      request.set_reserved_number(snapshot.number());
    }
  }
  if (request.reserved_number() == 0) {
    complete_snapshots();
  } else {
    start_round(std::move(request), [this] { complete_snapshots(); });
  }
}

// A shard that was added meanwhile may have received a part, so the rounds are repeated with it.
void SnapshotController::complete_snapshots() {
  if (std::cmp_not_equal(drained_shard_count_, context_.get_cluster_map().shards_size())) {
    return;
  }
  for (proto::Snapshot& snapshot : *catalog_.mutable_snapshots()) {
    if (!is_complete(snapshot)) {
      PROBE("snapshot.completed");
      snapshot.set_shard_count(drained_shard_count_);
    }
  }
  publish_catalog();
  answer_creations();
}

void SnapshotController::call_shards(proto::SnapshotSyncRequest request, Calls& calls,
                                     const Task& on_finished) {
  proto::PeerRequest peer_request;
  *request.mutable_catalog() = catalog_;
  *peer_request.mutable_snapshot_sync() = std::move(request);
  for (ShardId shard_id = 0; std::cmp_less(shard_id, context_.get_cluster_map().shards_size());
       ++shard_id) {
    calls[shard_id] = context_.call_shard(
        shard_id, peer_request,
        [this, &calls, shard_id, on_finished,
         last_number = catalog_.last_number()](const proto::PeerReply& reply) {
          // The root shard may have been restored from an older copy than that shard.
          catalog_.set_last_number(std::max(catalog_.last_number(), reply.snapshot_number()));
          calls.erase(shard_id);
          const bool is_finished = calls.empty();
          handle_report(shard_id, last_number, reply.snapshot_report());
          if (is_finished) {
            on_finished();
          }
        });
  }
}

void SnapshotController::handle_report(ShardId shard_id, SnapshotNumber last_number,
                                       const proto::SnapshotReport& report) {
  reports_[shard_id] = report;
  const auto is_lost = [&](const proto::Snapshot& snapshot) {
    const bool is_missing = snapshot.number() <= last_number &&
                            std::ranges::count(report.snapshots(), snapshot.number(),
                                               &proto::SnapshotUsage::number) == 0;
    const bool is_failed =
        is_complete(snapshot) ? is_missing && shard_id < snapshot.shard_count() &&
                                    snapshot.kind() != proto::SNAPSHOT_KIND_NAMED
                              : is_missing || (report.lacks_space() && lacks_reservation(snapshot));
    if (is_failed) {
      report_space_deletion(snapshot);
    }
    return is_failed;
  };
  if (delete_snapshots(is_lost)) {
    publish_catalog();
  }
}

bool SnapshotController::delete_snapshots(const Filter& is_deleted) {
  auto& snapshots = *catalog_.mutable_snapshots();
  const int previous_count = snapshots.size();
  for (auto snapshot = snapshots.begin(); snapshot != snapshots.end();) {
    if (!is_deleted(*snapshot)) {
      ++snapshot;
      continue;
    }
    if (const auto waiter = waiters_.extract(snapshot->request_id())) {
      send_reply_after_commit(
          context_, waiter.mapped(),
          make_failure_reply({std::errc::no_space_on_device,
                              "no space left for the snapshot; a named one needs as much free "
                              "space as the files use"}));
    }
    snapshot = snapshots.erase(snapshot);
  }
  return snapshots.size() != previous_count;
}

void SnapshotController::publish_catalog() {
  const auto is_kept_by_schedule = [](const proto::Snapshot& snapshot) {
    return is_scheduled(snapshot) && is_complete(snapshot);
  };
  int64_t excess_count = std::ranges::count_if(catalog_.snapshots(), is_kept_by_schedule) -
                         int64_t{catalog_.schedule().keep_count()};
  delete_snapshots([&](const proto::Snapshot& snapshot) {
    return is_kept_by_schedule(snapshot) && excess_count-- > 0 && !is_in_use(snapshot.number());
  });
  const auto oldest = std::ranges::find_if(catalog_.snapshots(), [&](const auto& snapshot) {
    return is_scheduled(snapshot) && !is_in_use(snapshot.number());
  });
  catalog_.set_expendable_number(oldest == catalog_.snapshots().end() ? 0 : oldest->number());
  store_catalog();
  call_shards({}, publication_calls_, [] {});
  start_timer();
}

void SnapshotController::store_catalog() {
  catalog_.set_is_cut_pending(!requested_.empty());
  context_.get_records().put_record(encode_catalog_key(), serialize_message(catalog_));
}

bool SnapshotController::is_in_use(SnapshotNumber number) const {
  return std::ranges::any_of(clone_sources_,
                             [&](const auto& source) { return source.second == number; });
}

proto::Message SnapshotController::make_reply(const Filter& is_listed) const {
  std::map<SnapshotNumber, uint64_t> retained_bytes;
  for (const auto& [shard_id, report] : reports_) {
    for (const proto::SnapshotUsage& usage : report.snapshots()) {
      retained_bytes[usage.number()] += usage.retained_bytes();
    }
  }
  proto::Message reply;
  proto::SnapshotCatalog& catalog = *reply.mutable_snapshot_catalog();
  if (is_schedule_running()) {
    *catalog.mutable_schedule() = catalog_.schedule();
  }
  for (const proto::Snapshot& snapshot : catalog_.snapshots()) {
    if (is_complete(snapshot) && is_listed(snapshot)) {
      (*catalog.add_snapshots() = snapshot).set_retained_bytes(retained_bytes[snapshot.number()]);
    }
  }
  return reply;
}

void SnapshotController::answer_creations() {
  for (const proto::Snapshot& snapshot : catalog_.snapshots()) {
    if (is_complete(snapshot) && waiters_.contains(snapshot.request_id())) {
      send_reply_after_commit(context_, waiters_.extract(snapshot.request_id()).mapped(),
                              make_reply([&](const auto& other) { return &other == &snapshot; }));
    }
  }
}

}  // namespace epochfs::server
