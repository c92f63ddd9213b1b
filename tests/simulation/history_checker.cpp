#include "simulation/history_checker.h"

#include <algorithm>
#include <chrono>
#include <deque>
#include <limits>
#include <string>
#include <vector>

#include "base/probe.h"
#include "simulation/reference_model.h"
#include "simulation/violation.h"

namespace epochfs {
namespace {

constexpr size_t kNever = std::numeric_limits<size_t>::max();
// A shard that lacks space waits this long for a writer to commit its deletions.
constexpr Duration kSilentWriterTimeout = std::chrono::seconds(5);

// A mutation that frees space once it is committed.
struct SpaceRelease {
  SessionId session_id = 0;
  uint64_t size_bytes = 0;
  uint64_t earlier_used_bytes = 0;
  Duration acceptance_time{0};
  Duration commit_time{0};
};

// The lost mutations of one session.
struct Loss {
  SessionId session_id = 0;
  Sequence first_sequence = 0;
  Sequence last_sequence = 0;
  size_t first_event_index = 0;
  size_t acknowledgement_index = kNever;
};

class HistoryChecker {
 public:
  explicit HistoryChecker(const HistoryFacts& facts)
      : facts_(facts), snapshot_models_(facts.snapshots.size()) {}

  [[nodiscard]] Result<void> check_snapshots() const {
    for (size_t index = 0; index < snapshot_models_.size(); ++index) {
      const SnapshotFacts& snapshot = facts_.snapshots[index];
      if (const Result<void> result = snapshot_models_[index].check_objects(snapshot.content);
          !result) {
        return make_violation("snapshot number={}: {}", snapshot.number, result.error().message);
      }
    }
    return {};
  }

  Result<void> check_event(const HistoryEvent& event) {
    if (event.saved_sequence > get_committed_sequence(event.session_id)) {
      return make_violation("P1: saved_sequence={} exceeds the final committed_sequence={}",
                            event.saved_sequence, get_committed_sequence(event.session_id));
    }
    RETURN_IF_ERROR(
        std::visit([&](const auto& body) { return check_body(event, body); }, event.body));
    ++event_index_;
    return {};
  }

 private:
  Result<void> check_body(const HistoryEvent& event, const CallEvent& call) {
    if (call.is_pending && call.sequence > get_reintegrated_sequence(event.session_id)) {
      PROBE("simulation.pending_mutation_dropped");
      if (*call.outcome.return_index != kNever) {
        return make_violation("P1: the call returned, but its mutation was not committed");
      }
      // If the session also loses other mutations, this one is among its discarded epochs.
      add_lost_targets(event.session_id, call.call);
      return {};
    }
    if (call.is_pending && *call.is_repeated) {
      return make_violation("P4: the call was repeated, although its mutation was committed");
    }
    const Loss* loss = find_unacknowledged_loss(event);
    const PermittedErrors permitted_errors = {
        .is_stale_permitted = call.uses_expired_reference,
        .is_denial_permitted = facts_.is_credential_restricted,
        .is_no_space_permitted = call.outcome.error == std::errc::no_space_on_device &&
                                 ((facts_.may_retain_space && facts_.capacity_bytes != 0) ||
                                  may_lack_space(event, call)),
        .lost_targets = loss != nullptr ? &lost_targets_[loss->session_id] : nullptr};
    if (call.sequence != 0 && loss != nullptr && loss->session_id != event.session_id) {
      return make_violation("P3: accepted although session_id={} lost sequence={}",
                            loss->session_id, loss->first_sequence);
    }
    if (call.sequence > get_committed_sequence(event.session_id)) {
      if (!facts_.is_loss_permitted) {
        return make_violation("P4: the mutation is lost, but no fault has outlasted the lease");
      }
      record_lost_mutation(event, call);
    }
    if (const auto view = private_views_.find(event.session_id); view != private_views_.end()) {
      if (!view->second) {
        return make_violation("P4: answered after another session overtook its lost mutations: {}",
                              view->second.error().message);
      }
      return view->second->apply_call(call.call, call.outcome, get_position(event, call),
                                      permitted_errors);
    }
    const uint64_t earlier_bytes = call.sequence != 0 ? model_.get_maximum_used_bytes({}) : 0;
    RETURN_IF_ERROR(
        model_.apply_call(call.call, call.outcome, get_position(event, call), permitted_errors));
    if (call.sequence == 0) {
      return {};
    }
    record_space_release(event, call, earlier_bytes);
    RETURN_IF_ERROR(add_to_snapshots(event, call));
    return publish_mutation(event, call);
  }

  void record_space_release(const HistoryEvent& event, const CallEvent& call,
                            uint64_t earlier_bytes) {
    const uint64_t used_bytes = model_.get_maximum_used_bytes({});
    const auto commit_time = facts_.commit_times.find({event.session_id, call.sequence});
    if (used_bytes < earlier_bytes && commit_time != facts_.commit_times.end()) {
      space_releases_.push_back({.session_id = event.session_id,
                                 .size_bytes = earlier_bytes - used_bytes,
                                 .earlier_used_bytes = earlier_bytes,
                                 .acceptance_time = event.time,
                                 .commit_time = commit_time->second});
    }
  }

  // The space that other sessions had freed but not committed when `call` started, if they had
  // expired, or stayed silent for kSilentWriterTimeout of the call.
  [[nodiscard]] uint64_t count_unreleased_bytes(const HistoryEvent& event,
                                                const CallEvent& call) const {
    const Duration start_time = call.outcome.start_time;
    uint64_t size_bytes = 0;
    for (const SpaceRelease& release : space_releases_) {
      const Duration silence = std::min(release.commit_time, event.time) - start_time;
      const auto expiry_time = facts_.expiry_times.find(release.session_id);
      const bool has_expired = expiry_time != facts_.expiry_times.end() &&
                               expiry_time->second <= std::min(release.commit_time, event.time);
      if (release.session_id != event.session_id && release.commit_time > start_time &&
          (has_expired || silence >= kSilentWriterTimeout)) {
        PROBE("simulation.refusal_precedes_space_release");
        size_bytes += release.size_bytes;
      }
    }
    return size_bytes;
  }

  // A refusal may take effect at any time during `call`. Returns by how much the usage exceeded the
  // present one before a release that another thread of its session made meanwhile.
  [[nodiscard]] uint64_t count_concurrently_released_bytes(const HistoryEvent& event,
                                                           const CallEvent& call) const {
    const uint64_t used_bytes = model_.get_maximum_used_bytes({});
    uint64_t peak_bytes = used_bytes;
    for (const SpaceRelease& release : space_releases_) {
      if (release.session_id == event.session_id &&
          release.acceptance_time > call.outcome.start_time) {
        peak_bytes = std::max(peak_bytes, release.earlier_used_bytes);
      }
    }
    return peak_bytes - used_bytes;
  }

  Result<void> add_to_snapshots(const HistoryEvent& event, const CallEvent& call) {
    for (size_t index = 0; index < snapshot_models_.size(); ++index) {
      const SnapshotFacts& snapshot = facts_.snapshots[index];
      if (call.sequence <= snapshot.last_sequences.at(event.session_id) &&
          !snapshot_models_[index].replay_mutation(call.call, call.outcome,
                                                   get_position(event, call))) {
        return make_violation("snapshot number={} has this effect without its cause",
                              snapshot.number);
      }
    }
    return {};
  }

  Result<void> check_body(const HistoryEvent& event, const SaveEvent& save) {
    bool may_fail = false;
    for (const Loss& loss : losses_[event.client_name]) {
      if (loss.acknowledgement_index < save.start_index) {
        continue;
      }
      may_fail = true;
      if (save.error == std::errc{} && loss.first_event_index < save.start_index) {
        return make_violation("P1: session_id={} lost the earlier sequence={}", loss.session_id,
                              loss.first_sequence);
      }
    }
    if (save.error != std::errc{} && (save.error != std::errc::io_error || !may_fail)) {
      return make_violation("expected success, or EIO after a loss");
    }
    return {};
  }

  Result<void> check_body(const HistoryEvent& event, const DiscardAcknowledgedEvent& body) {
    Loss* loss = find_unacknowledged_loss(event);
    if (loss == nullptr) {
      return make_violation("P4: no mutation was lost");
    }
    const client::DiscardedEpochs& discarded = body.discarded;
    if (discarded.session_id != loss->session_id ||
        discarded.first_sequence <= get_committed_sequence(loss->session_id) ||
        discarded.first_sequence > loss->first_sequence ||
        discarded.last_sequence < loss->last_sequence) {
      return make_violation("P4: session_id={} lost sequences {} to {}", loss->session_id,
                            loss->first_sequence, loss->last_sequence);
    }
    PROBE("simulation.loss_acknowledged");
    loss->acknowledgement_index = event_index_;
    return {};
  }

  // P5 promises 80% of the capacity. Mutations that will be lost use space until then.
  [[nodiscard]] bool may_lack_space(const HistoryEvent& event, const CallEvent& call) const {
    const uint64_t common_bytes = model_.get_maximum_used_bytes(call.call);
    uint64_t used_bytes = common_bytes + std::max(count_unreleased_bytes(event, call),
                                                  count_concurrently_released_bytes(event, call));
    for (const auto& [session_id, view] : private_views_) {
      if (view) {
        used_bytes +=
            std::max(view->get_maximum_used_bytes(call.call), common_bytes) - common_bytes;
      }
    }
    return facts_.capacity_bytes != 0 && used_bytes > facts_.capacity_bytes / 5 * 4;
  }

  void record_lost_mutation(const HistoryEvent& event, const CallEvent& call) {
    std::deque<Loss>& losses = losses_[event.client_name];
    if (private_views_.try_emplace(event.session_id, model_).second) {
      PROBE("simulation.session_lost_mutations");
      losses.push_back({event.session_id, call.sequence, call.sequence, event_index_});
    }
    losses.back().last_sequence = call.sequence;
    add_lost_targets(event.session_id, call.call);
  }

  void add_lost_targets(SessionId session_id, const FileSystemCall& call) {
    const auto view = private_views_.find(session_id);
    if (view == private_views_.end()) {
      model_.add_targets(call, lost_targets_[session_id]);
    } else if (view->second) {
      view->second->add_targets(call, lost_targets_[session_id]);
    }
  }

  Result<void> publish_mutation(const HistoryEvent& event, const CallEvent& call) {
    for (auto& [session_id, view] : private_views_) {
      if (view && !view->apply_call(call.call, call.outcome, get_position(event, call), {})) {
        view = make_violation("{}", describe_event(event));
      }
    }
    if (facts_.capacity_bytes != 0 && model_.get_minimum_used_bytes() > facts_.capacity_bytes) {
      return make_violation("P5: used_bytes={} exceeds capacity_bytes={}",
                            model_.get_minimum_used_bytes(), facts_.capacity_bytes);
    }
    return {};
  }

  [[nodiscard]] CallPosition get_position(const HistoryEvent& event, const CallEvent& call) const {
    return {event_index_, {event.session_id, call.sequence}};
  }

  Loss* find_unacknowledged_loss(const HistoryEvent& event) {
    std::deque<Loss>& losses = losses_[event.client_name];
    return losses.empty() || losses.back().acknowledgement_index != kNever ? nullptr
                                                                           : &losses.back();
  }

  [[nodiscard]] Sequence get_committed_sequence(SessionId session_id) const {
    return session_id == 0 ? 0 : facts_.committed_sequences.at(session_id);
  }

  // The last mutation that the client itself committed.
  [[nodiscard]] Sequence get_reintegrated_sequence(SessionId session_id) const {
    const auto sequence = facts_.expiry_sequences.find(session_id);
    return sequence != facts_.expiry_sequences.end() ? sequence->second
                                                     : get_committed_sequence(session_id);
  }

  const HistoryFacts& facts_;
  std::vector<ReferenceModel> snapshot_models_;
  size_t event_index_ = 0;
  ReferenceModel model_;
  // For each session from its first lost mutation on: the model with its lost mutations. It becomes
  // an error once another session makes a conflicting mutation.
  std::map<SessionId, Result<ReferenceModel>> private_views_;
  std::map<SessionId, CallTargets> lost_targets_;
  std::vector<SpaceRelease> space_releases_;
  std::map<std::string, std::deque<Loss>> losses_;  // By client name.
};

}  // namespace

Result<void> check_history(const History& history, const HistoryFacts& facts) {
  HistoryChecker checker(facts);
  for (const HistoryEvent& event : history) {
    if (const Result<void> result = checker.check_event(event); !result) {
      return make_violation("[{:.6f}] {}: {}", std::chrono::duration<double>(event.time).count(),
                            describe_event(event), result.error().message);
    }
  }
  return checker.check_snapshots();
}

}  // namespace epochfs
