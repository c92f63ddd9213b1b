#include "simulation/recording_client.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/probe.h"
#include "simulation/trace.h"
#include "support/allocation_counter.h"

namespace epochfs {

RecordingClient::RecordingClient(SimulatedCluster& cluster, Recording& recording,
                                 TestClientOptions options, Duration max_invalidation_delay)
    : world_(cluster.get_world()),
      recording_(recording),
      upper_cache_(world_, max_invalidation_delay,
                   {[this](SessionId session_id, CallEvent event) {
                      record_event(session_id, 0, std::move(event));
                    },
                    [this](const std::vector<KeyRange>& ranges) { on_write_back_(ranges); }}),
      client_(cluster.add_client(add_callbacks(std::move(options)))) {
  upper_cache_.set_process(client_.get_process());
}

RecordingClient::Attempt RecordingClient::track_operation(Attempt attempt) {
  return [this, attempt = std::move(attempt), start_index = get_history_size(),
          start_time = world_.get_elapsed_time(),
          is_repeated = std::shared_ptr<bool>()](client::Operation& operation) mutable {
    if (is_repeated != nullptr && operation.get_pending_mutation() == nullptr) {
      *is_repeated = true;
    }
    operation_start_index_ = start_index;
    operation_start_time_ = start_time;
    is_repeated_.reset();
    const bool is_finished = attempt(operation);
    is_repeated = is_repeated_;
    return is_finished;
  };
}

CallOutcome RecordingClient::perform_call(client::Operation& operation, const FileSystemCall& call,
                                          SessionId reference_session_id) {
  if (operation.get_pending_mutation() != nullptr) {
    return replay_call(operation, call);
  }
  const Sequence earlier_sequence = call.is_mutation() ? client_.get_status().accepted_sequence : 0;
  CallOutcome outcome = execute_call(operation, call);
  const client::PendingMutation* pending = operation.get_pending_mutation();
  if (outcome.error == client::kWouldBlock && pending == nullptr) {
    TRACE_SIMULATION(spdlog::level::trace, world_, "{} {}", client_.get_address(),
                     describe_call(call, outcome));
    return outcome;
  }
  const client::ClientStatus status = client_.get_status();
  CallEvent event{.call = call,
                  .outcome = pending != nullptr ? make_pending_outcome(*pending) : outcome,
                  .is_pending = pending != nullptr,
                  .uses_expired_reference = !has_suspended_ && reference_session_id != 0 &&
                                            reference_session_id != status.session_id};
  event.outcome.start_index = std::min(operation_start_index_, get_history_size());
  event.outcome.start_time = std::min(operation_start_time_, world_.get_elapsed_time());
  if (call.is_mutation() && event.outcome.is_success() &&
      status.accepted_sequence != earlier_sequence) {
    event.sequence = status.accepted_sequence;
    event.outcome.return_index =
        std::make_shared<size_t>(event.is_pending ? SIZE_MAX : get_history_size());
  }
  if (event.is_pending) {
    event.is_repeated = is_repeated_ = std::make_shared<bool>(false);
    return_indexes_[{status.session_id, event.sequence}] = event.outcome.return_index;
    upper_cache_.drop_mutated_answers(call);
  } else {
    upper_cache_.observe_call(status.session_id, event, client_.get_client().begin_cache_timeout());
  }
  record_event(status.session_id, status.saved_sequence, std::move(event));
  return outcome;
}

// The history has these calls already. The upper cache learns the result of the mutation only now.
CallOutcome RecordingClient::replay_call(client::Operation& operation, const FileSystemCall& call) {
  CallOutcome outcome = execute_call(operation, call);
  if (call.is_mutation()) {
    const client::PendingMutation& mutation = *operation.get_pending_mutation();
    CHECK(outcome.is_success(), "{}", describe_call(call, outcome));
    *return_indexes_.extract({mutation.session_id, mutation.sequence}).mapped() =
        get_history_size();
    TRACE_SIMULATION(spdlog::level::debug, world_, "{} returns from sequence={}",
                     client_.get_address(), mutation.sequence);
    upper_cache_.observe_call(mutation.session_id, {.call = call, .outcome = outcome},
                              client_.get_client().begin_cache_timeout());
  }
  return outcome;
}

Result<void> RecordingClient::perform_save(client::Operation& operation, bool is_flush,
                                           std::optional<size_t>& start_index) {
  start_index = start_index.value_or(recording_.history.size());
  Result<void> result = is_flush ? operation.flush_mutations() : operation.save_mutations();
  if (const std::errc error = result ? std::errc{} : result.error().code;
      error != client::kWouldBlock) {
    const client::ClientStatus status = client_.get_status();
    record_event(status.session_id, status.saved_sequence, SaveEvent{*start_index, error});
    if (result && status.saved_sequence > status.committed_sequence) {
      PROBE("simulation.edge_save");
      recording_.on_edge_save(client_.get_address());
    }
  }
  return result;
}

void RecordingClient::acknowledge_discarded_epochs() {
  if (auto discarded = client_.get_client().acknowledge_discarded_epochs()) {
    record_event(0, 0, DiscardAcknowledgedEvent{std::move(*discarded)});
  }
}

void RecordingClient::suspend_session(Duration duration) {
  TRACE_SIMULATION(spdlog::level::debug, world_, "{} suspends", client_.get_address());
  has_suspended_ = true;
  ++recording_.suspend_count;
  client_.get_client().suspend_session({.max_duration = duration}, [](const Result<void>&) {});
}

void RecordingClient::start_shutdown() {
  TRACE_SIMULATION(spdlog::level::debug, world_, "{} shuts down", client_.get_address());
  client_.get_client().shut_down(
      [this, start_index = recording_.history.size()](const Result<void>& result) {
        record_event(0, 0, SaveEvent{start_index, result ? std::errc{} : result.error().code});
        client_.get_process().post_task([this] {
          acknowledge_discarded_epochs();
          client_.crash_client();
        });
      });
}

TestClientOptions RecordingClient::add_callbacks(TestClientOptions options) {
  options.callbacks.upper_cache = &upper_cache_;
  options.callbacks.on_session_opened = [this](SessionId session_id) {
    TRACE_SIMULATION(spdlog::level::debug, world_, "{} opens session_id={}", client_.get_address(),
                     session_id);
    recording_.session_ids.insert(session_id);
    recording_.home_shard_move_counts[client_.get_address()] =
        client_.get_status().home_shard_move_count;
  };
  return options;
}

void RecordingClient::record_event(SessionId session_id, Sequence saved_sequence,
                                   decltype(HistoryEvent::body) body) {
  const UncountedAllocationScope uncounted;
  recording_.history.push_back({world_.get_elapsed_time(), client_.get_address(), session_id,
                                saved_sequence, std::move(body)});
  TRACE_SIMULATION(spdlog::level::debug, world_, "{}", describe_event(recording_.history.back()));
}

}  // namespace epochfs
