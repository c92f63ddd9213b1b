#include "server/participant/watch_service.h"

#include <absl/container/btree_set.h>

#include <algorithm>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "base/probe.h"
#include "model/cluster_map.h"
#include "model/watch_update.h"
#include "server/participant/record_format.h"
#include "server/participant/session_progress.h"
#include "server/record_key.h"

namespace epochfs::server {
namespace {

constexpr size_t kMaxSentPendingCount = 16;

std::string encode_watch_key(InodeId inode_id, SessionId session_id = 0) {
  return encode_record_key(RecordPrefix::kWatch, {inode_id, session_id});
}

std::optional<uint64_t> read_watch_number(const storage::RecordStore& records, InodeId inode_id,
                                          SessionId session_id) {
  const std::optional<std::string> value =
      records.get_value(encode_watch_key(inode_id, session_id));
  return value ? std::optional(require_well_formed(decode_record_field(*value, 0))) : std::nullopt;
}

std::string encode_pending_key(SessionId writer_id, InodeId inode_id,
                               proto::WatchUpdate::Kind kind) {
  return encode_record_key(RecordPrefix::kPendingUpdate,
                           {writer_id, inode_id, static_cast<uint64_t>(kind)});
}

absl::btree_set<InodeId> list_linked_directories(const proto::ChangeSet& part) {
  absl::btree_set<InodeId> directory_ids;
  for (const proto::ObjectChange& change : part.objects()) {
    for (const proto::EntryChange& entry : change.entries()) {
      if (entry.child_type() == proto::FILE_TYPE_DIRECTORY) {
        directory_ids.insert(entry.child_id());
      }
    }
  }
  return directory_ids;
}

}  // namespace

void WatchService::add_watches(SessionId session_id, const proto::ReleaseRequest& release) {
  if (!has_format_version(context_.get_cluster_map(), 3)) {
    return;
  }
  storage::RecordStore& records = context_.get_records();
  for (const InodeId inode_id : release.watched_inode_ids()) {
    if (tables_.leases.get_mode(session_id, {inode_id, kAccessPosition}) !=
            proto::LEASE_MODE_NONE &&
        read_watch_number(records, inode_id, session_id) < release.watch_number()) {
      records.put_record(encode_watch_key(inode_id, session_id),
                         encode_record_fields({release.watch_number()}));
    }
  }
}

void WatchService::remove_watches(SessionId session_id, const proto::RelinquishRequest& request) {
  for (const InodeId inode_id : request.unwatched_inode_ids()) {
    if (const auto number = read_watch_number(context_.get_records(), inode_id, session_id);
        number && *number < request.watch_number()) {
      remove_watch(inode_id, session_id);
    }
  }
}

PeerResponder WatchService::report_watches(SessionId session_id, PeerResponder responder) const {
  return [this, session_id, responder = std::move(responder)](proto::PeerReply reply) {
    InodeId inode_id = 0;
    for (const proto::Lease& lease : reply.shard().acquire().leases()) {
      if (!is_exclusive(lease.mode())) {
        continue;
      }
      if (inode_id < lease.begin_inode_id()) {
        inode_id = find_next_watched_id(lease.begin_inode_id());
      }
      for (; Key{inode_id, kAccessPosition} < get_range(lease).end;
           inode_id = find_next_watched_id(inode_id + 1)) {
        if (!list_watchers(inode_id, session_id).empty()) {
          reply.mutable_shard()->mutable_acquire()->add_watched_inode_ids(inode_id);
        }
      }
    }
    responder(std::move(reply));
  };
}

void WatchService::record_part(SessionId writer_id, const proto::ChangeSet& part) {
  std::optional<absl::btree_set<InodeId>> linked_ids;
  // Only the part of its parent shows a new name within one directory.
  const auto may_be_renamed = [&](InodeId inode_id, const proto::Access& access) {
    if (access.type() != proto::FILE_TYPE_DIRECTORY || access.parent_ids().empty()) {
      return false;
    }
    if (!linked_ids) {
      linked_ids = list_linked_directories(part);
    }
    return linked_ids->contains(inode_id) ||
           get_shard_id(access.parent_ids(0)) != context_.get_shard_id();
  };
  InodeId watched_id = 0;
  const auto store_pending_update = [&](proto::WatchUpdate::Kind kind) {
    context_.get_records().put_record(encode_pending_key(writer_id, watched_id, kind),
                                      encode_record_fields({part.last_sequence()}));
  };
  for (const proto::ObjectChange& change : part.objects()) {
    if (!change.has_expected_version() || (!change.entries().empty() && !change.has_access())) {
      continue;
    }
    if (watched_id < change.inode_id()) {
      watched_id = find_next_watched_id(change.inode_id());
    }
    proto::Object record;
    if (watched_id != change.inode_id() || list_watchers(watched_id, writer_id).empty() ||
        !tables_.objects.read_inode(watched_id, record)) {
      continue;
    }
    if (change.entries().empty() && record.status().size_bytes() != change.status().size_bytes()) {
      resized_ids_[writer_id].push_back(watched_id);
      store_pending_update(proto::WatchUpdate::KIND_SIZE);
    }
    if (const proto::Access& access = change.access();
        change.has_access() &&
        (access.user_id() != record.access().user_id() ||
         access.group_id() != record.access().group_id() ||
         (is_sticky_directory(record.access()) && !is_sticky_directory(access)) ||
         may_be_renamed(watched_id, access))) {
      store_pending_update(proto::WatchUpdate::KIND_ACCESS);
    }
  }
}

// No request follows the parts of a recovery, or those of a mount before 0.3.0.
void WatchService::finish_part(SessionId writer_id) {
  if (const auto resized = resized_ids_.extract(writer_id)) {
    for (const InodeId inode_id : resized.mapped()) {
      for (const SessionId watcher_id : list_watchers(inode_id, writer_id)) {
        size_generations_[{watcher_id, inode_id}] =
            start_update(watcher_id, make_watch_update(inode_id, proto::WatchUpdate::KIND_SIZE));
      }
    }
  }
}

void WatchService::await_update(SessionId writer_id, const proto::WatchUpdate& update,
                                CredentialRights rights, Task on_done) {
  const InodeId inode_id = update.inode_id();
  if (rights.is_restricted() &&
      tables_.leases.get_mode(writer_id, {inode_id, kAccessPosition}) == proto::LEASE_MODE_NONE &&
      !context_.get_records().get_value(encode_pending_key(writer_id, inode_id, update.kind()))) {
    on_done();
  } else {
    update_watchers(writer_id, update, std::move(on_done));
  }
}

void WatchService::update_watchers(SessionId writer_id, const proto::WatchUpdate& update,
                                   Task on_done) {
  const InodeId inode_id = update.inode_id();
  const std::string key = encode_pending_key(writer_id, inode_id, update.kind());
  if (std::optional<std::string> sequence = context_.get_records().get_value(key)) {
    on_done = [this, key, sequence = std::move(sequence), send_reply = std::move(on_done)] {
      if (context_.get_records().get_value(key) == sequence) {
        context_.get_records().erase_record(key);
      }
      send_reply();
    };
  }
  const std::vector<SessionId> watcher_ids = list_watchers(inode_id, writer_id);
  if (watcher_ids.empty()) {
    notify_unwatched_writers(inode_id);  // An earlier leader may have failed to do so.
    on_done();
    return;
  }
  PROBE("participant.writer_awaits_watchers");
  const auto waiter = std::make_shared<Waiter>(
      Waiter{watcher_ids.size(), std::move(on_done), writer_id, context_.get_runtime().get_time()});
  for (const SessionId watcher_id : watcher_ids) {
    const auto started = size_generations_.find({watcher_id, inode_id});
    const uint64_t generation =
        update.kind() == proto::WatchUpdate::KIND_SIZE && started != size_generations_.end()
            ? started->second
            : start_update(watcher_id, update);
    updates_.at({watcher_id, generation}).waiters.push_back(waiter);
  }
}

void WatchService::finish_recall(SessionId session_id, uint64_t generation, bool is_expired) {
  const auto update = updates_.extract({session_id, generation});
  if (!update) {
    return;
  }
  const InodeId inode_id = update.mapped().inode_id;
  if (const auto latest = size_generations_.find({session_id, inode_id});
      latest != size_generations_.end() && latest->second == generation) {
    size_generations_.erase(latest);
  }
  if (is_expired) {
    remove_watch(inode_id, session_id);
  }
  for (const std::shared_ptr<Waiter>& waiter : update.mapped().waiters) {
    if (--waiter->update_count == 0) {
      waiter->on_done();
    }
  }
}

void WatchService::end_session(SessionId session_id) {
  for (auto update = updates_.lower_bound({session_id, 0});
       update != updates_.end() && update->first.first == session_id;
       update = updates_.lower_bound({session_id, 0})) {
    finish_recall(session_id, update->first.second, /*is_expired=*/true);
  }
  next_pending_key_ =
      std::min(next_pending_key_, encode_record_key(RecordPrefix::kPendingUpdate, {session_id}));
  send_pending_updates();
}

void WatchService::add_blockers(std::vector<proto::Blocker>& blockers) const {
  std::set<SessionId> writer_ids;
  for (const auto& [key, update] : updates_) {
    for (const std::shared_ptr<Waiter>& waiter : update.waiters) {
      if (writer_ids.insert(waiter->writer_id).second) {
        proto::Blocker& blocker = blockers.emplace_back();
        blocker.set_waiter_session_id(waiter->writer_id);
        blocker.set_holder_session_id(key.first);
        blocker.set_inode_id(update.inode_id);
        blocker.set_wait_duration_ms((context_.get_runtime().get_time() - waiter->start_time) /
                                     std::chrono::milliseconds(1));
      }
    }
  }
}

void WatchService::schedule_pending_updates() {
  context_.get_runtime().post_task(lifetime_.guard_callback([this] { send_pending_updates(); }));
}

void WatchService::send_pending_updates() {
  const storage::RecordStore& records = context_.get_records();
  const std::string end_key = encode_record_prefix_end(RecordPrefix::kPendingUpdate);
  while (sent_pending_count_ < kMaxSentPendingCount && next_pending_key_ != end_key) {
    std::string key;
    records.scan_range(std::exchange(next_pending_key_, end_key), end_key,
                       [&](std::string_view found_key, std::string_view) {
                         key = found_key;
                         return false;
                       });
    if (key.empty()) {
      return;
    }
    const auto get_field = [&](size_t index) {
      return require_well_formed(decode_record_key_field(key, index));
    };
    const SessionId writer_id = get_field(0);
    if (!read_session_progress(records, writer_id).is_ended) {
      next_pending_key_ = encode_record_key(RecordPrefix::kPendingUpdate, {writer_id + 1});
      continue;
    }
    PROBE("participant.update_follows_ended_writer");
    next_pending_key_ = key + '\0';
    ++sent_pending_count_;
    update_watchers(
        writer_id,
        make_watch_update(get_field(1), static_cast<proto::WatchUpdate::Kind>(get_field(2))),
        [this] {
          context_.get_runtime().post_task(lifetime_.guard_callback([this] {
            --sent_pending_count_;
            send_pending_updates();
          }));
        });
  }
}

InodeId WatchService::find_next_watched_id(InodeId inode_id) const {
  InodeId watched_id = UINT64_MAX;
  context_.get_records().scan_range(
      encode_watch_key(inode_id), encode_record_prefix_end(RecordPrefix::kWatch),
      [&](std::string_view key, std::string_view) {
        watched_id = require_well_formed(decode_record_key_field(key, 0));
        return false;
      });
  return watched_id;
}

std::vector<SessionId> WatchService::list_watchers(InodeId inode_id, SessionId writer_id) const {
  const storage::RecordStore& records = context_.get_records();
  std::vector<SessionId> watcher_ids;
  records.scan_range(encode_watch_key(inode_id), encode_watch_key(inode_id, UINT64_MAX),
                     [&](std::string_view key, std::string_view) {
                       watcher_ids.push_back(require_well_formed(decode_record_key_field(key, 1)));
                       return true;
                     });
  std::erase_if(watcher_ids, [&](SessionId watcher_id) {
    return watcher_id == writer_id || read_session_progress(records, watcher_id).is_ended;
  });
  return watcher_ids;
}

void WatchService::remove_watch(InodeId inode_id, SessionId session_id) {
  context_.get_records().erase_record(encode_watch_key(inode_id, session_id));
  if (!is_exclusive(tables_.leases.get_mode(session_id, {inode_id, kStatusPosition}))) {
    notify_unwatched_writers(inode_id);
  }
}

void WatchService::notify_unwatched_writers(InodeId inode_id) {
  absl::btree_set<SessionId> writer_ids;
  tables_.leases.visit_conflicts(
      lease::kNoSessionId, make_attribute_range(inode_id), proto::LEASE_MODE_SHARED,
      [&](SessionId holder_id, const KeyRange&) { writer_ids.insert(holder_id); });
  for (const SessionId writer_id : writer_ids) {
    if (list_watchers(inode_id, writer_id).empty()) {
      recalls_.start_update(writer_id,
                            make_watch_update(inode_id, proto::WatchUpdate::KIND_UNWATCHED));
    }
  }
}

uint64_t WatchService::start_update(SessionId watcher_id, const proto::WatchUpdate& update) {
  const uint64_t generation = recalls_.start_update(watcher_id, update);
  updates_[{watcher_id, generation}].inode_id = update.inode_id();
  return generation;
}

}  // namespace epochfs::server
