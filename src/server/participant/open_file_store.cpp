#include "server/participant/open_file_store.h"

#include <algorithm>
#include <string>

#include "base/serialization.h"
#include "proto/lock.pb.h"
#include "server/message_record.h"

namespace epochfs::server {
namespace {

std::string encode_retention_key(const OpenFileStore::Retention& retention) {
  return encode_record_key(RecordPrefix::kOpenFile,
                           {retention.inode_id, retention.credential_id, retention.session_id});
}

}  // namespace

OpenFileStore::OpenFileStore(storage::RecordStore& records) : records_(records) {
  may_have_records_ = has_record(encode_record_key(RecordPrefix::kOpenFile),
                                 encode_record_prefix_end(RecordPrefix::kOpenFile));
}

void OpenFileStore::add_retention(const Retention& retention, uint64_t request_number,
                                  int64_t wall_time_ns) {
  const std::string key = encode_retention_key(retention);
  proto::OpenFileRecord record =
      load_message_record<proto::OpenFileRecord>(records_, key).value_or(proto::OpenFileRecord());
  record.set_request_number(std::max(record.request_number(), request_number));
  record.set_start_time_ns(wall_time_ns);
  records_.put_record(key, serialize_message(record));
  may_have_records_ = true;
}

void OpenFileStore::remove_retention(const Retention& retention, uint64_t request_number) {
  const std::string key = encode_retention_key(retention);
  if (const auto record = load_message_record<proto::OpenFileRecord>(records_, key);
      record && record->request_number() < request_number) {
    records_.erase_record(key);
  }
}

bool OpenFileStore::is_retained(InodeId inode_id) const {
  return may_have_records_ &&
         has_record(encode_record_key(RecordPrefix::kOpenFile, {inode_id}),
                    encode_record_key(RecordPrefix::kOpenFile, {inode_id + 1}));
}

bool OpenFileStore::is_retained(InodeId inode_id, uint64_t credential_id) const {
  return may_have_records_ &&
         has_record(encode_retention_key({inode_id, credential_id, 0}),
                    encode_retention_key({inode_id, credential_id, UINT64_MAX}));
}

bool OpenFileStore::has_record(std::string_view begin_key, std::string_view end_key) const {
  bool is_found = false;
  records_.scan_range(begin_key, end_key, [&](std::string_view, std::string_view) {
    is_found = true;
    return false;
  });
  return is_found;
}

}  // namespace epochfs::server
