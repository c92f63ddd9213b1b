#include "simulation/history.h"

namespace epochfs {
namespace {

std::string describe_body(const CallEvent& event) {
  return fmt::format("{}{}{}", event.is_from_upper_cache ? "cached " : "",
                     describe_call(event.call, event.outcome),
                     event.sequence == 0 ? "" : fmt::format(" sequence={}", event.sequence));
}

std::string describe_body(const SaveEvent& event) {
  return fmt::format("save -> {}", describe_error(event.error));
}

std::string describe_body(const DiscardAcknowledgedEvent& event) {
  const client::DiscardedEpochs& discarded = event.discarded;
  return fmt::format("acknowledges that session_id={} lost sequences {} to {}: {}",
                     discarded.session_id, discarded.first_sequence, discarded.last_sequence,
                     discarded.reason);
}

}  // namespace

std::string describe_event(const HistoryEvent& event) {
  return fmt::format("{} session_id={} {}", event.client_name, event.session_id,
                     std::visit([](const auto& body) { return describe_body(body); }, event.body));
}

}  // namespace epochfs
