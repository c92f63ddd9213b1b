#pragma once

#include <string_view>

#include "proto/session.pb.h"

namespace epochfs {

// Returns the name under which commands and metrics show a session's phase.
[[nodiscard]] inline std::string_view get_phase_name(const proto::SessionState& state) {
  if (state.is_evicted()) {
    return state.has_rejected_epoch() ? "rejected" : "evicted";
  }
  switch (state.phase()) {
    case proto::SESSION_PHASE_ACTIVE:
      return "active";
    case proto::SESSION_PHASE_RECOVERING:
      return "recovering";
    case proto::SESSION_PHASE_ENDED:
      return "ended";
    default:
      return "unknown";
  }
}

}  // namespace epochfs
