#include "server/check/checked_store.h"

#include <algorithm>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>
#include <utility>
#include <vector>

#include "base/lifetime.h"
#include "proto/message.pb.h"
#include "runtime/timer.h"
#include "server/check/snapshot_check.h"
#include "server/participant/record_format.h"
#include "storage/damage_registry.h"

namespace epochfs::server {
namespace {

// Keys that start with byte 0 are outside the records and the digest.
constexpr std::string_view kMarkerKey("\0check", 6);
constexpr Duration kMarkerTimeout = std::chrono::seconds(10);
constexpr Duration kRetentionDuration = std::chrono::seconds(30);
constexpr uint64_t kMaxReplyLinkCount = 200'000;

// The reply of a replica whose records cannot be checked.
proto::Message make_damage_reply(const std::string& damaged_part) {
  proto::Message message;
  message.mutable_replica_check_reply()->add_damage(damaged_part);
  message.mutable_replica_check_reply()->set_has_unreadable_records(true);
  return message;
}

}  // namespace

// One check on this replica: its snapshot, its result and the requests that wait for it.
class CheckedStore::Check {
 public:
  Check(CheckedStore& store, Task on_expired)
      : store_(store), on_expired_(std::move(on_expired)), timer_(store.runtime_) {
    timer_.start_once(kMarkerTimeout, on_expired_);
  }

  // Waits for a running scan, because the snapshot must not outlive the store.
  ~Check() {
    stop_source_.request_stop();
    const std::scoped_lock lock(scan_->mutex);
    scan_->snapshot.reset();
    fail_requests({std::errc::timed_out, "the replica has not reached the check"});
  }

  void fail_requests(const Error& error) {
    for (const auto& [request, requester] : std::exchange(requests_, {})) {
      requester.send_failure(error);
    }
  }

  void set_snapshot(Snapshot snapshot) {
    if (!std::exchange(has_snapshot_, true)) {
      scan_->snapshot = std::move(snapshot.reader);
      erasure_count_ = snapshot.erasure_count;
      origin_ = snapshot.origin;
      serve_requests();
    }
  }

  void add_request(const proto::ReplicaCheckRequest& request, const Requester& requester) {
    requests_.emplace_back(request, requester);
    serve_requests();
  }

  void release_idle_snapshot() {
    if (!is_scanning_ && !scan_->report.digest().empty()) {
      const std::scoped_lock lock(scan_->mutex);
      scan_->snapshot.reset();
    }
  }

 private:
  struct Scan {
    std::mutex mutex;
    std::shared_ptr<const storage::KeyValueReader> snapshot;
    std::optional<std::vector<std::string>> file_damage;  // The first scan verifies the files.
    proto::ReplicaCheckReply report;
  };

  void serve_requests() {
    if (!has_snapshot_ || is_scanning_) {
      return;
    }
    const bool needs_records = std::ranges::any_of(
        requests_, [](const auto& element) { return element.first.includes_records(); });
    if (!requests_.empty() && scan_->snapshot != nullptr &&
        (scan_->report.digest().empty() || (needs_records && !has_records_))) {
      start_scan(needs_records);
      return;
    }
    for (const auto& [request, requester] : std::exchange(requests_, {})) {
      // An erasure makes the snapshot look damaged.
      const bool is_erased =
          erasure_count_ != store_.erasure_count_ && !scan_->report.damage().empty();
      if (is_erased && store_.damaged_erasure_count_ > erasure_count_) {
        requester.send_reply(
            make_damage_reply("its previous store, which it has replaced during this check"));
      } else if (is_erased || (request.includes_records() && !has_records_)) {
        requester.send_failure(
            {std::errc::timed_out, "the replica has released the check's snapshot"});
      } else {
        requester.send_reply(build_reply(request.first_link_index()));
      }
    }
    if (has_records_) {
      release_idle_snapshot();
    }
    timer_.start_once(kRetentionDuration, on_expired_);
  }

  void start_scan(bool includes_records) {
    is_scanning_ = true;
    has_records_ = includes_records;
    timer_.cancel();
    store_.runtime_.run_in_background(
        [scan = scan_, &store = store_.store_, origin = origin_, shard_id = store_.shard_id_,
         includes_records, token = stop_source_.get_token()] {
          const std::scoped_lock lock(scan->mutex);
          if (!scan->snapshot) {
            return;
          }
          if (!scan->file_damage) {
            scan->file_damage = check_store_files(store, token);
          }
          scan->report = check_snapshot(*scan->snapshot, shard_id, includes_records, token);
          scan->report.set_origin(origin);
          scan->report.mutable_damage()->Add(scan->file_damage->begin(), scan->file_damage->end());
        },
        lifetime_.guard_callback([this] {
          is_scanning_ = false;
          serve_requests();
        }));
  }

  [[nodiscard]] proto::Message build_reply(uint64_t first_link_index) {
    google::protobuf::RepeatedPtrField<proto::RemoteLink> links;
    links.Swap(scan_->report.mutable_links());
    proto::Message message;
    proto::ReplicaCheckReply& reply = *message.mutable_replica_check_reply() = scan_->report;
    const uint64_t begin = std::min(first_link_index, reply.link_count());
    const uint64_t end = std::min(begin + kMaxReplyLinkCount, reply.link_count());
    reply.mutable_links()->Add(links.begin() + static_cast<int>(begin),
                               links.begin() + static_cast<int>(end));
    links.Swap(scan_->report.mutable_links());
    return message;
  }

  CheckedStore& store_;
  uint64_t erasure_count_ = 0;  // Of the store, when the snapshot was taken.
  proto::StoreOrigin origin_ = proto::STORE_ORIGIN_UNKNOWN;  // Likewise.
  Task on_expired_;
  std::shared_ptr<Scan> scan_ = std::make_shared<Scan>();
  std::stop_source stop_source_;
  std::vector<std::pair<proto::ReplicaCheckRequest, Requester>> requests_;
  bool has_snapshot_ = false;
  bool is_scanning_ = false;
  bool has_records_ = false;
  Timer timer_;
  Lifetime lifetime_;
};

CheckedStore::CheckedStore(Runtime& runtime, storage::KeyValueStore& store, ShardId shard_id)
    : runtime_(runtime), store_(store), shard_id_(shard_id) {}

CheckedStore::~CheckedStore() = default;

proto::WriteBatch CheckedStore::make_marker_batch(uint64_t check_id) {
  proto::WriteBatch batch;
  proto::KeyValueWrite& write = *batch.add_writes();
  write.set_key(std::string(kMarkerKey));
  write.set_value(encode_record_fields({check_id}));
  return batch;
}

void CheckedStore::apply_batch(const proto::WriteBatch& batch) {
  store_.apply_batch(batch);
  if (!batch.writes().empty() && batch.writes(0).key() == kMarkerKey) {
    const std::scoped_lock lock(mutex_);
    new_snapshots_.emplace(
        require_well_formed(decode_record_field(batch.writes(0).value(), 0)),
        Snapshot{store_.create_snapshot(), erasure_count_, store_.get_damage().get_origin()});
  }
}

void CheckedStore::erase_all() {
  if (store_.get_damage().has_damage()) {
    damaged_erasure_count_ = erasure_count_ + 1;
  }
  ++erasure_count_;
  store_.erase_all();
}

void CheckedStore::start_marked_checks() {
  std::unique_lock lock(mutex_);
  auto snapshots = std::exchange(new_snapshots_, {});
  lock.unlock();
  for (auto& [check_id, snapshot] : snapshots) {
    get_check(check_id).set_snapshot(std::move(snapshot));
  }
}

void CheckedStore::release_idle_snapshots() {
  for (const auto& [check_id, check] : checks_) {
    check->release_idle_snapshot();
  }
}

void CheckedStore::fail_waiting_requests(const Error& error) {
  for (const auto& [check_id, check] : checks_) {
    check->fail_requests(error);
  }
}

void CheckedStore::handle_check_request(const proto::ReplicaCheckRequest& request,
                                        const Requester& requester,
                                        const Result<void>& authorization) {
  if (authorization) {
    get_check(request.check_id()).add_request(request, requester);
  } else if (authorization.error().code == storage::kDamageErrorCode) {
    requester.send_reply(make_damage_reply("the list of revoked credentials"));
  } else {
    requester.send_failure(authorization.error());
  }
}

CheckedStore::Check& CheckedStore::get_check(uint64_t check_id) {
  std::unique_ptr<Check>& check = checks_[check_id];
  if (!check) {
    check = std::make_unique<Check>(*this, [this, check_id] { checks_.erase(check_id); });
  }
  return *check;
}

}  // namespace epochfs::server
