#pragma once

#include <functional>
#include <map>
#include <vector>

#include "client/session.h"

namespace epochfs::client {

// Makes the servers keep open files after the end of a session; see OpenFileRequest.
class OpenFileRetainer {
 public:
  // `inode_ids` must be ascending. Runs `on_done` as a later task, unless the session ends. It
  // needs a reply of the coordinator even if `inode_ids` is empty.
  void retain_files(Session& session, const std::vector<InodeId>& inode_ids,
                    const std::function<void(Result<void>)>& on_done);
  // Ends all retentions so far. `session` must have leased the files that are still open. Call it
  // again in the next session, in case this one has expired.
  void release_files(Session& session);

  [[nodiscard]] bool has_retentions() const { return !retentions_.empty(); }
  [[nodiscard]] bool may_be_retained(InodeId inode_id) const;

 private:
  struct Retention {
    SessionId session_id = 0;
    ShardId shard_id = 0;
    std::vector<InodeId> inode_ids;  // Ascending.
    bool is_answered = false;
    uint64_t release_number = 0;  // The request number of its latest release, if any.
  };

  void handle_retention_reply(Session& session, uint64_t request_number);
  void send_release(Session& session, uint64_t request_number, const Retention& retention);
  [[nodiscard]] static proto::ShardRequest make_request(const Retention& retention,
                                                        uint64_t request_number);

  std::map<uint64_t, Retention> retentions_;  // By request number, until a release is answered.
  uint64_t last_request_number_ = 0;
};

}  // namespace epochfs::client
