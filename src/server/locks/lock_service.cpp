#include "server/locks/lock_service.h"

#include <algorithm>
#include <cerrno>
#include <iterator>
#include <utility>

#include "base/serialization.h"
#include "model/cluster_map.h"
#include "model/credential_rights.h"
#include "model/limits.h"
#include "server/locks/lock_retention.h"
#include "server/message_record.h"
#include "server/participant/request_form.h"
#include "server/participant/session_progress.h"

namespace epochfs::server {
namespace {

constexpr std::errc kInvalid = std::errc::invalid_argument;

Result<void> check_range(const proto::LockRange& range) {
  if (range.begin_offset() >= range.end_offset() || range.end_offset() > kMaxLockOffset ||
      (range.mode() != proto::LOCK_MODE_SHARED && range.mode() != proto::LOCK_MODE_EXCLUSIVE)) {
    return make_error(kInvalid, "invalid lock range: begin_offset={} end_offset={} mode={}",
                      range.begin_offset(), range.end_offset(), static_cast<int>(range.mode()));
  }
  return {};
}

Result<void> check_request_form(const proto::LockRequest& request) {
  if (request.request_number() == 0 || !proto::LockFamily_IsValid(request.target().family())) {
    return make_error(kInvalid, "invalid lock request: request_number={} family={}",
                      request.request_number(), static_cast<int>(request.target().family()));
  }
  if (request.retained_size() > kMaxRetainedLockRangeCount ||
      request.claims_size() > kMaxLockClaimCount) {
    return make_error(kInvalid, "{} retained ranges and {} claims exceed the limits of {} and {}",
                      request.retained_size(), request.claims_size(), kMaxRetainedLockRangeCount,
                      kMaxLockClaimCount);
  }
  if (request.previous_session_ids_size() >
      (request.claims().empty() ? kMaxPreviousSessionCount : 0)) {
    return make_error(kInvalid, "a lock request has {} previous sessions and {} claims",
                      request.previous_session_ids_size(), request.claims_size());
  }
  for (const proto::LockRange& range : request.retained()) {
    RETURN_IF_ERROR(check_range(range));
  }
  for (const proto::LockClaim& claim : request.claims()) {
    RETURN_IF_ERROR(check_range(claim.range()));
  }
  return {};
}

}  // namespace

LockService::LockService(ShardContext& context, const ShardTables& tables,
                         LockRecordCollector::RetentionHandler on_retention_expired)
    : context_{.shard = context,
               .last_generation = context.get_term() << kGenerationCounterBits,
               .on_session_expired = [this](SessionId session_id) { remove_session(session_id); }},
      tables_(tables),
      collector_(context, std::move(on_retention_expired)) {}

void LockService::handle_request(const proto::RelayedRequest& relayed, PeerResponder responder) {
  const proto::LockRequest& request = relayed.request().lock();
  const SessionId session_id = relayed.request().session_id();
  const LockTarget target = decode_lock_target(request.target());
  if (request.has_probe()) {
    if (const auto arbiter = arbiters_.find(target); arbiter != arbiters_.end()) {
      arbiter->second.forward_probe(session_id, request.probe());
    }
    reply_without_outcomes(responder);
    return;
  }
  if (const Result<void> form = check_request_form(request); !form) {
    responder(make_shard_request_failure(form.error()));
    return;
  }
  const Result<void> permission = request.claims().empty() && request.previous_session_ids().empty()
                                      ? Result<void>()
                                      : check_permission(session_id, request, relayed.credential());
  LockArbiter& arbiter = get_or_add_arbiter(target);
  arbiter.handle_request(session_id, request, permission, std::move(responder));
  if (!arbiter.has_claims()) {
    arbiters_.erase(target);
  }
}

PeerResponder LockService::delegate_fresh_ids(SessionId session_id, PeerResponder responder) {
  return [this, session_id, responder = std::move(responder)](proto::PeerReply reply) {
    if (const proto::AcquireReply& grant = reply.shard().acquire();
        grant.fresh_inode_count() != 0) {
      proto::LockCreatorRecord record;
      record.set_first_inode_id(grant.first_fresh_inode_id());
      record.set_inode_count(grant.fresh_inode_count());
      record.set_session_id(session_id);
      context_.shard.get_records().put_record(
          encode_record_key(RecordPrefix::kLockCreator, {record.first_inode_id()}),
          serialize_message(record));
    }
    responder(std::move(reply));
  };
}

void LockService::end_session(SessionId session_id) {
  if (has_format_version(context_.shard.get_cluster_map(), kLockReclaimFormatVersion)) {
    proto::LockRetentionRecord record;
    record.set_end_time_ns(context_.shard.get_runtime().get_wall_time_ns());
    context_.shard.get_records().put_record(encode_lock_retention_key(session_id),
                                            serialize_message(record));
  }
  remove_session(session_id);
}

void LockService::end_retention(SessionId session_id) {
  if (storage::RecordStore& records = context_.shard.get_records();
      has_retained_locks(records, session_id)) {
    records.erase_record(encode_lock_retention_key(session_id));
    collector_.request_pass();
  }
}

void LockService::remove_session(SessionId session_id) {
  for (auto element = arbiters_.begin(); element != arbiters_.end();) {
    element->second.remove_session(session_id);
    element = element->second.has_claims() ? std::next(element) : arbiters_.erase(element);
  }
  collector_.request_pass();
}

LockArbiter& LockService::get_or_add_arbiter(const LockTarget& target) {
  const auto [element, is_new] = arbiters_.try_emplace(target, context_, target);
  LockArbiter& arbiter = element->second;
  if (!is_new) {
    return arbiter;
  }
  const auto family = static_cast<uint64_t>(target.family);
  bool is_delegated = false;
  scan_message_records<proto::LockDelegationRecord>(
      context_.shard.get_records(),
      encode_record_key(RecordPrefix::kLockDelegation, {target.inode_id, family}),
      encode_record_key(RecordPrefix::kLockDelegation, {target.inode_id, family + 1}),
      [&](const proto::LockDelegationRecord& record) {
        arbiter.load_delegation(record);
        is_delegated = true;
        return true;
      });
  // The creator may have returned its delegation earlier. Assuming that it has not costs one
  // recall.
  if (const std::optional<SessionId> creator_id =
          is_delegated ? std::nullopt : find_creator(target)) {
    arbiter.delegate_to_creator(*creator_id);
  }
  return arbiter;
}

std::optional<SessionId> LockService::find_creator(const LockTarget& target) const {
  const InodeId inode_id = target.inode_id;
  const storage::RecordStore& records = context_.shard.get_records();
  std::optional<SessionId> creator_id;
  scan_message_records<proto::LockCreatorRecord>(
      records,
      encode_record_key(RecordPrefix::kLockCreator,
                        {inode_id - std::min<InodeId>(inode_id, kMaxFreshInodeCount)}),
      encode_record_key(RecordPrefix::kLockCreator, {inode_id + 1}),
      [&](const proto::LockCreatorRecord& record) {
        if (inode_id - record.first_inode_id() < record.inode_count()) {
          creator_id = record.session_id();
        }
        return true;
      });
  return creator_id && (!read_session_progress(records, *creator_id).is_ended ||
                        (target.family != proto::LOCK_FAMILY_EXECUTION &&
                         has_retained_locks(records, *creator_id)))
             ? creator_id
             : std::nullopt;
}

Result<void> LockService::check_permission(SessionId session_id, const proto::LockRequest& request,
                                           const proto::Credential& credential) const {
  const InodeId inode_id = request.target().inode_id();
  proto::Object record;
  if (!tables_.objects.read_inode(inode_id, record)) {
    return make_error(static_cast<std::errc>(ESTALE), "inode_id={} does not exist", inode_id);
  }
  // A lease proves that the credential could search the ancestors.
  const bool is_leased =
      tables_.leases.get_mode(session_id, {inode_id, kAccessPosition}) != proto::LEASE_MODE_NONE;
  const CredentialRights rights(credential);
  const bool is_accessible = rights.may_read(record.access()) || rights.may_write(record.access());
  if (rights.is_restricted() && !(is_leased && is_accessible)) {
    // Callers of fcntl take EACCES to mean that another owner holds the lock.
    return make_error(std::errc::no_lock_available,
                      "inode_id={} is not leased, or the credential may neither read nor write it",
                      inode_id);
  }
  // This lock is not advisory: it keeps every other mount from executing the file.
  const bool claims_write =
      request.target().family() == proto::LOCK_FAMILY_EXECUTION &&
      std::ranges::any_of(request.claims(), [](const proto::LockClaim& claim) {
        return claim.range().mode() == proto::LOCK_MODE_EXCLUSIVE;
      });
  if (rights.is_restricted() && claims_write && !rights.may_write(record.access()) &&
      !rights.is_owner(record.access())) {
    return make_error(std::errc::permission_denied, "the credential may not write inode_id={}",
                      inode_id);
  }
  return {};
}

}  // namespace epochfs::server
