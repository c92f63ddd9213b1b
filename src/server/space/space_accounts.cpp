#include "server/space/space_accounts.h"

#include <utility>

#include "base/serialization.h"
#include "proto/coordinator_records.pb.h"
#include "server/message_record.h"

namespace epochfs::server {

SpaceAccounts::SpaceAccounts(storage::RecordStore& records) : records_(records) {
  if (const auto record = load_message_record<proto::ShardSpaceRecord>(
          records, encode_record_key(RecordPrefix::kSpace))) {
    used_ = decode_space(record->used());
    borrowed_total_ = decode_space(record->borrowed_total());
    returned_total_ = decode_space(record->returned_total());
    overdraft_bytes_ = record->overdraft_bytes();
  }
  scan_message_records<proto::GrantRecord>(
      records, RecordPrefix::kSpaceGrant, [this](const proto::GrantRecord& record) {
        const Grant grant{decode_space(record.granted_total()),
                          decode_space(record.charged_total()), record.may_free_space()};
        grants_.emplace(record.session_id(), grant);
        granted_ += grant.get_unused_space();
        grantee_count_ += grant.granted_total == Space{} ? 0 : 1;
        return true;
      });
}

SpaceAccounts::Grant SpaceAccounts::get_grant(SessionId session_id) const {
  const auto grant = grants_.find(session_id);
  return grant == grants_.end() ? Grant{} : grant->second;
}

void SpaceAccounts::update_usage(const Space& added, const Space& removed) {
  if (added != removed) {
    used_ = used_ + added - removed;
    store_shard_record();
  }
}

void SpaceAccounts::raise_borrowed_total(const Space& borrowed_total) {
  if (!borrowed_total_.covers(borrowed_total)) {
    borrowed_total_ = get_maximum(borrowed_total_, borrowed_total);
    store_shard_record();
  }
}

void SpaceAccounts::return_free_space() {
  returned_total_ += get_free_space();
  store_shard_record();
}

void SpaceAccounts::set_overdraft_bytes(uint64_t overdraft_bytes) {
  if (std::exchange(overdraft_bytes_, overdraft_bytes) != overdraft_bytes) {
    store_shard_record();
  }
}

void SpaceAccounts::update_grant(SessionId session_id, const Space& granted, const Space& charged) {
  if (granted == Space{} && charged == Space{}) {
    return;
  }
  Grant& grant = grants_[session_id];
  granted_ = granted_ - grant.get_unused_space();
  grantee_count_ += grant.granted_total == Space{} && granted != Space{} ? 1 : 0;
  grant.granted_total += granted;
  grant.charged_total += charged;
  granted_ += grant.get_unused_space();
  store_grant(session_id, grant);
}

void SpaceAccounts::add_writer(SessionId session_id) {
  if (Grant& grant = grants_[session_id]; !std::exchange(grant.may_free_space, true)) {
    store_grant(session_id, grant);
  }
}

void SpaceAccounts::store_grant(SessionId session_id, const Grant& grant) {
  proto::GrantRecord record;
  record.set_session_id(session_id);
  *record.mutable_granted_total() = encode_space(grant.granted_total);
  *record.mutable_charged_total() = encode_space(grant.charged_total);
  record.set_may_free_space(grant.may_free_space);
  records_.put_record(encode_record_key(RecordPrefix::kSpaceGrant, {session_id}),
                      serialize_message(record));
}

void SpaceAccounts::erase_grant(SessionId session_id) {
  if (const auto grant = grants_.extract(session_id)) {
    granted_ = granted_ - grant.mapped().get_unused_space();
    grantee_count_ -= grant.mapped().granted_total == Space{} ? 0 : 1;
    records_.erase_record(encode_record_key(RecordPrefix::kSpaceGrant, {session_id}));
  }
}

void SpaceAccounts::store_shard_record() {
  proto::ShardSpaceRecord record;
  *record.mutable_used() = encode_space(used_);
  *record.mutable_borrowed_total() = encode_space(borrowed_total_);
  *record.mutable_returned_total() = encode_space(returned_total_);
  record.set_overdraft_bytes(overdraft_bytes_);
  records_.put_record(encode_record_key(RecordPrefix::kSpace), serialize_message(record));
}

}  // namespace epochfs::server
