#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "simulation/recording_client.h"
#include "simulation/scenario.h"

namespace epochfs {

// An object that an action can name: an open one, or one that its attempt looked up.
struct ObjectHandle {
  InodeId inode_id = 0;
  proto::FileType type = proto::FILE_TYPE_DIRECTORY;
  SessionId reference_session_id = 0;  // As in RecordingClient::perform_call.
};

struct RandomAction {
  ActionKind kind = ActionKind::kStat;  // Not kClose, kSave, kFlush or kLock.
  // Decides every choice, so that a repeated attempt makes the same calls in the same state.
  uint64_t seed = 0;
  uint32_t home_index = 0;  // Selects the client's own directory.
};

// Makes one attempt: a random walk from the root or from one of `handles`, and then at most one
// mutation. Returns false if a call blocked. kOpen appends to `handles` and adds a reference.
[[nodiscard]] bool attempt_random_action(const RandomAction& action, const WorkloadOptions& options,
                                         RecordingClient& client, client::Operation& operation,
                                         std::vector<ObjectHandle>& handles);

}  // namespace epochfs
