#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "base/units.h"
#include "runtime/runtime.h"
#include "storage/append_log.h"

namespace epochfs::edge {

struct EdgeNodeOptions {
  // Limit on the stored epochs of all sessions. The log on disk takes up to about twice this, plus
  // `log_slack_bytes`.
  uint64_t capacity_bytes = 8 * kGiB;
  // The log may hold this much discarded data before live records are copied to let it be trimmed.
  uint64_t log_slack_bytes = 64 * kMiB;
  // An EdgeRecoverReply with more than one epoch carries at most this much.
  uint64_t recover_reply_bytes = 8 * kMiB;
  // Beyond this many logs, the edge may forget those of ended or disconnected sessions that hold no
  // epoch. The client of an ended session has no valid lease, so it cannot save without the fence.
  uint64_t retained_log_count = 100'000;
  // While it returns true, the edge refuses new epochs as if it were at its capacity.
  std::function<bool()> is_disk_full = [] { return false; };
  // The log has replaced a damaged one, which may hold epochs of any session.
  bool has_retired_log = false;
  // Receives the stored revocations at the start, and after each list from the servers. May be
  // null.
  std::function<void(const proto::CredentialRevocations&)> on_revocations;
};

// An edge: the durable logs of an office's sessions, as specified in proto/edge.proto. It serves
// the connections of its runtime until it is destroyed.
class EdgeNode {
 public:
  virtual ~EdgeNode() = default;

  // The amount that counts against `capacity_bytes`.
  [[nodiscard]] virtual uint64_t get_stored_bytes() const = 0;
};

// Replays `log`. Must be called from a task of `runtime`. Both must outlive the result.
[[nodiscard]] std::unique_ptr<EdgeNode> make_edge_node(Runtime& runtime, storage::AppendLog& log,
                                                       EdgeNodeOptions options);

}  // namespace epochfs::edge
