#include "client/open_file_retainer.h"

#include <algorithm>
#include <memory>
#include <utility>

namespace epochfs::client {
namespace {

constexpr size_t kMaxFileCountPerRequest = 1024;

}  // namespace

void OpenFileRetainer::retain_files(Session& session, const std::vector<InodeId>& inode_ids,
                                    const std::function<void(Result<void>)>& on_done) {
  const SessionId session_id = session.context.session_id;
  std::vector<Retention> retentions;
  for (const InodeId inode_id : inode_ids) {
    if (retentions.empty() || retentions.back().shard_id != get_shard_id(inode_id) ||
        retentions.back().inode_ids.size() == kMaxFileCountPerRequest) {
      retentions.push_back({session_id, get_shard_id(inode_id)});
    }
    retentions.back().inode_ids.push_back(inode_id);
  }
  if (retentions.empty()) {
    retentions.push_back({session_id, get_shard_id(session_id)});
  }
  const auto progress = std::make_shared<std::pair<size_t, Result<void>>>();
  progress->first = retentions.size();
  for (Retention& retention : retentions) {
    const uint64_t request_number = ++last_request_number_;
    session.requester.send_request(
        make_request(retention, request_number),
        {.shard_id = retention.shard_id,
         .after_sequence = session.pipeline.get_accepted_sequence()},
        [this, &session, request_number, progress,
         on_done](const Result<proto::ShardReply>& reply) {
          handle_retention_reply(session, request_number);
          auto& [remaining_count, result] = *progress;
          if (!reply) {
            result = tl::unexpected(reply.error());
          }
          if (--remaining_count == 0) {
            session.context.runtime.post_task(std::bind_front(on_done, result));
          }
        });
    if (!retention.inode_ids.empty()) {
      retentions_.emplace(request_number, std::move(retention));
    }
  }
}

void OpenFileRetainer::handle_retention_reply(Session& session, uint64_t request_number) {
  if (const auto element = retentions_.find(request_number); element != retentions_.end()) {
    element->second.is_answered = true;
    if (element->second.release_number != 0) {
      send_release(session, request_number, element->second);
    }
  }
}

void OpenFileRetainer::release_files(Session& session) {
  for (auto& [request_number, retention] : retentions_) {
    retention.release_number = ++last_request_number_;
    send_release(session, request_number, retention);
  }
}

// A release can overtake an unanswered retention of its own session, so it is then sent again. It
// keeps its request number, which spares later retentions.
void OpenFileRetainer::send_release(Session& session, uint64_t request_number,
                                    const Retention& retention) {
  const bool is_final = retention.is_answered || retention.session_id != session.context.session_id;
  proto::ShardRequest request = make_request(retention, retention.release_number);
  request.mutable_open_files()->set_released_session_id(retention.session_id);
  session.requester.send_request(
      std::move(request), {.shard_id = retention.shard_id},
      [this, request_number, is_final](const Result<proto::ShardReply>& reply) {
        if (reply && is_final) {
          retentions_.erase(request_number);
        }
      });
}

bool OpenFileRetainer::may_be_retained(InodeId inode_id) const {
  return std::ranges::any_of(retentions_, [=](const auto& element) {
    return std::ranges::binary_search(element.second.inode_ids, inode_id);
  });
}

proto::ShardRequest OpenFileRetainer::make_request(const Retention& retention,
                                                   uint64_t request_number) {
  proto::ShardRequest request;
  request.mutable_open_files()->set_request_number(request_number);
  request.mutable_open_files()->mutable_inode_ids()->Assign(retention.inode_ids.begin(),
                                                            retention.inode_ids.end());
  return request;
}

}  // namespace epochfs::client
