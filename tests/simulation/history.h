#pragma once

#include <cstdint>
#include <string>
#include <system_error>
#include <variant>
#include <vector>

#include "client/client_status.h"
#include "simulation/file_system_call.h"

namespace epochfs {

// A call that did not block, or a pending mutation. It took effect at the instant of its event.
struct CallEvent {
  FileSystemCall call;
  CallOutcome outcome;
  Sequence sequence = 0;  // 0 unless the call took a sequence number.
  // It takes effect only if its session commits it, and may return only then.
  bool is_pending = false;
  // Not null if `is_pending`. It becomes true if the client starts the operation again.
  std::shared_ptr<bool> is_repeated;
  bool is_from_upper_cache = false;
  bool uses_expired_reference = false;  // It names an object referenced in an earlier session.
};

// The completion of a save or a flush.
struct SaveEvent {
  size_t start_index = 0;  // The size of the history at its first call.
  std::errc error{};
};

struct DiscardAcknowledgedEvent {
  client::DiscardedEpochs discarded;
};

struct HistoryEvent {
  Duration time{0};
  std::string client_name;
  SessionId session_id = 0;
  Sequence saved_sequence = 0;  // As the client's status reported it.
  std::variant<CallEvent, SaveEvent, DiscardAcknowledgedEvent> body;
};

// What all clients did and saw, in the order of true time.
using History = std::vector<HistoryEvent>;

[[nodiscard]] std::string describe_event(const HistoryEvent& event);

}  // namespace epochfs
