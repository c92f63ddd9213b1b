#include "participant/fake_shard.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/lifetime.h"
#include "server/leases/lease_table.h"
#include "server/participant/block_records.h"
#include "server/participant/record_format.h"

namespace epochfs::server {
namespace {

struct FakePeerCall final : PeerCall {
  Lifetime lifetime;
};

void scan_prefix(const storage::RecordStore& records, RecordPrefix prefix,
                 const std::function<void(std::string_view, std::string_view)>& visitor) {
  records.scan_range(encode_record_key(prefix), encode_record_prefix_end(prefix),
                     [&](std::string_view key, std::string_view value) {
                       visitor(key, value);
                       return true;
                     });
}

}  // namespace

void FakeLedger::update_usage(const Space& added, const Space& removed) {
  EXPECT_TRUE((used + added).covers(removed));
  used = used + added - removed;
}

FakeShard::FakeShard(const LeaseTableOptions& lease_options, uint32_t format_version)
    : process_(world_.add_process({.address = "server:1"})), lease_options_(lease_options) {
  set_format_version(format_version);
  start_next_term();
}

std::unique_ptr<PeerCall> FakeShard::call_shard(ShardId shard_id, proto::PeerRequest request,
                                                std::function<void(proto::PeerReply)> on_reply) {
  auto call = std::make_unique<FakePeerCall>();
  if (request.has_search_check() && shard_id == get_shard_id()) {
    process_.post_task(call->lifetime.guard_callback(
        [this, request, responder = call->lifetime.guard_callback(std::move(on_reply))] {
          participant_->handle_search_check(request.search_check(), responder);
        }));
    return call;
  }
  if (request.has_search_check()) {
    search_checks.emplace_back(call->lifetime.guard_callback(std::move(on_reply)));
    return call;
  }
  const SessionId session_id = request.notify().session_id();
  EXPECT_EQ(shard_id, epochfs::get_shard_id(session_id));
  recalls_[session_id].push_back(std::move(*request.mutable_notify()->mutable_recall()));
  proto::PeerReply reply;
  reply.mutable_notify()->set_is_session_ended(
      std::ranges::count(unknown_session_ids, session_id) != 0);
  reply.mutable_notify()->set_is_session_expired(
      std::ranges::count(expired_session_ids, session_id) != 0);
  process_.post_task(
      call->lifetime.guard_callback([on_reply = std::move(on_reply), reply] { on_reply(reply); }));
  return call;
}

void FakeShard::start_next_term() {
  participant_.reset();
  if (records_) {
    store_.apply_batch(records_->take_write_batch());
  }
  ++term_;
  recalls_.clear();
  records_ = storage::make_record_store(store_, 64 * kMiB);
  participant_ = make_participant(*this, ledger, lease_options_);
}

PendingReply FakeShard::send_request(SessionId session_id, proto::ShardRequest request,
                                     uint64_t request_id) {
  proto::RelayedRequest relayed;
  request.set_session_id(session_id);
  *relayed.mutable_request() = std::move(request);
  *relayed.mutable_credential() = get_credential(session_id);
  relayed.set_client_request_id(request_id != 0 ? request_id : ++last_request_id_);
  auto pending = std::make_shared<std::optional<proto::PeerReply>>();
  participant_->handle_relayed_request(relayed, [pending](proto::PeerReply reply) {
    EXPECT_FALSE(pending->has_value());
    *pending = std::move(reply);
  });
  run_for();
  return pending;
}

PendingReply FakeShard::send_acquire(SessionId session_id, const proto::AcquireRequest& request,
                                     uint64_t request_id) {
  proto::ShardRequest shard_request;
  *shard_request.mutable_acquire() = request;
  return send_request(session_id, std::move(shard_request), request_id);
}

PendingReply FakeShard::send_acquire(SessionId session_id, const KeyRange& range, LeaseMode mode,
                                     uint64_t priority) {
  return send_acquire(session_id, make_acquire(range, mode, priority));
}

void FakeShard::send_release(SessionId session_id, uint64_t generation,
                             const std::vector<InodeId>& referenced_inode_ids) {
  proto::ShardRequest request;
  request.mutable_release()->set_generation(generation);
  request.mutable_release()->mutable_referenced_inode_ids()->Add(referenced_inode_ids.begin(),
                                                                 referenced_inode_ids.end());
  send_request(session_id, std::move(request));
}

void FakeShard::revoke_recall(SessionId session_id, uint64_t generation) {
  proto::RevokeRequest request;
  request.set_session_id(session_id);
  request.set_generation(generation);
  participant_->revoke_leases(request);
  run_for();
}

void FakeShard::end_session(SessionId session_id) {
  participant_->end_session(session_id);
  participant_->end_lock_retention(session_id);
  run_for();
}

std::vector<proto::Recall> FakeShard::take_recalls(SessionId session_id) {
  auto element = recalls_.extract(session_id);
  return element ? std::move(element.mapped()) : std::vector<proto::Recall>();
}

void FakeShard::release_recalled_leases() {
  while (!recalls_.empty()) {
    const SessionId session_id = recalls_.begin()->first;
    for (const proto::Recall& recall : take_recalls(session_id)) {
      send_release(session_id, recall.generation());
    }
  }
}

proto::PeerReply FakeShard::await_acquire(SessionId session_id,
                                          const proto::AcquireRequest& request) {
  const PendingReply pending = send_acquire(session_id, request);
  release_recalled_leases();
  return std::move(*pending).value();
}

proto::AcquireReply FakeShard::acquire_range(SessionId session_id, const KeyRange& range,
                                             LeaseMode mode) {
  const proto::PeerReply reply = await_acquire(session_id, make_acquire(range, mode));
  EXPECT_EQ(reply.failure().message(), "");
  return reply.shard().acquire();
}

void FakeShard::relinquish_range(SessionId session_id, const KeyRange& range,
                                 const std::vector<InodeId>& referenced_inode_ids) {
  proto::ShardRequest request;
  *request.mutable_relinquish()->add_limits() = make_lease(range, kNone);
  send_request(session_id, std::move(request));
  send_release(session_id, take_recalls(session_id).at(0).generation(), referenced_inode_ids);
}

proto::PeerReply FakeShard::read_blocks(SessionId session_id, InodeId inode_id,
                                        uint64_t first_block_index, uint32_t block_count) {
  proto::ShardRequest request;
  proto::BlockRange& range = *request.mutable_read_blocks()->add_ranges();
  range.set_inode_id(inode_id);
  range.set_first_block_index(first_block_index);
  range.set_block_count(block_count);
  return send_request(session_id, std::move(request))->value();
}

void FakeShard::apply_part(SessionId session_id, proto::ChangeSet part) {
  while (!participant_->apply_slice(session_id, part, {.record_count = 3})) {
  }
}

proto::ValidateReply FakeShard::validate_part(SessionId session_id, const proto::ChangeSet& part) {
  const proto::Credential credential = get_credential(session_id);
  const auto validation = participant_->start_validation(session_id, part, credential, false);
  std::optional<proto::ValidateReply> reply;
  while (!reply) {
    reply = validation->validate_slice(3);
  }
  return *reply;
}

std::string FakeShard::commit_part(SessionId session_id, const proto::ChangeSet& part) {
  const proto::ValidateReply reply = validate_part(session_id, part);
  if (!reply.has_rejection()) {
    apply_part(session_id, part);
  }
  return reply.rejection();
}

size_t FakeShard::count_lease_runs(SessionId session_id) {
  size_t run_count = 0;
  LeaseTable(*records_, lease_options_)
      .visit_leases(session_id, kAllKeys,
                    [&](const KeyRange&, LeaseMode mode) { run_count += mode == kNone ? 0 : 1; });
  return run_count;
}

size_t FakeShard::count_records(RecordPrefix prefix) const {
  size_t record_count = 0;
  scan_prefix(*records_, prefix, [&](std::string_view, std::string_view) { ++record_count; });
  return record_count;
}

size_t FakeShard::count_blocks_with_data() const {
  std::set<std::pair<InodeId, uint64_t>> blocks;
  for (const RecordPrefix prefix : {RecordPrefix::kBlock, RecordPrefix::kBlockPatch}) {
    scan_prefix(*records_, prefix, [&](std::string_view key, std::string_view) {
      blocks.emplace(require_well_formed(decode_record_key_field(key, 0)),
                     require_well_formed(decode_record_key_field(key, 1)));
    });
  }
  return blocks.size();
}

Space FakeShard::measure_stored_space() const {
  Space total;
  scan_prefix(*records_, RecordPrefix::kObject, [&](std::string_view key, std::string_view value) {
    if (is_entry_key(key)) {
      total += get_entry_cost(require_well_formed(decode_entry_record(key, value)).name);
      return;
    }
    proto::Object record;
    require_well_formed(decode_inode_record(value, record));
    total += get_record_cost(record);
  });
  scan_prefix(*records_, RecordPrefix::kBlockLength, [&](std::string_view, std::string_view value) {
    total += get_block_cost(require_well_formed(decode_block_header(value)).length_bytes);
  });
  return total;
}

proto::Credential FakeShard::get_credential(SessionId session_id) const {
  if (const auto credential = credentials.find(session_id); credential != credentials.end()) {
    return credential->second;
  }
  proto::Credential credential;
  credential.set_may_act_as_root(true);
  return credential;
}

proto::AcquireRequest make_acquire(const KeyRange& range, LeaseMode mode, uint64_t priority) {
  proto::AcquireRequest request;
  *request.add_required() = make_lease(range, mode);
  request.set_priority(priority);
  return request;
}

proto::AcquireRequest make_prefetch(InodeId root_id, LeaseMode mode, uint32_t record_limit) {
  proto::AcquireRequest request;
  request.mutable_prefetch()->add_root_inode_ids(root_id);
  request.mutable_prefetch()->set_mode(mode);
  request.mutable_prefetch()->set_record_limit(record_limit);
  return request;
}

LeaseMode find_mode(const google::protobuf::RepeatedPtrField<proto::Lease>& leases, Key key) {
  for (const proto::Lease& lease : leases) {
    if (get_range(lease).contains(key)) {
      return lease.mode();
    }
  }
  return kNone;
}

std::vector<InodeId> list_object_ids(const proto::AcquireReply& grant) {
  std::vector<InodeId> inode_ids;
  for (const proto::Object& object : grant.objects()) {
    inode_ids.push_back(object.inode_id());
  }
  return inode_ids;
}

}  // namespace epochfs::server
