#include "simulation/upper_cache_stub.h"

#include <algorithm>
#include <utility>

namespace epochfs {
namespace {

// Answers are served this fraction of their lifetime early, which exceeds any clock drift.
constexpr int kExpiryMarginDivisor = 200;

}  // namespace

UpperCacheStub::UpperCacheStub(SimulatedWorld& world, Duration max_delay, Callbacks callbacks)
    : world_(world), max_delay_(max_delay), callbacks_(std::move(callbacks)) {}

void UpperCacheStub::observe_call(SessionId session_id, const CallEvent& event, Duration lifetime) {
  const FileSystemCall& call = event.call;
  const CallOutcome& outcome = event.outcome;
  const bool is_negative_entry =
      call.kind == CallKind::kLookUp && outcome.error == std::errc::no_such_file_or_directory;
  if ((!outcome.is_success() && !is_negative_entry) || lifetime <= Duration(0)) {
    return;
  }
  const TimePoint expiry_time = process_->get_time() + lifetime;
  if (call.is_mutation()) {
    drop_mutated_answers(call);
  }
  if (outcome.attributes && outcome.is_status_leased) {
    store_answer({session_id,
                  {{.inode_id = outcome.inode_id},
                   {.inode_id = outcome.inode_id, .attributes = outcome.attributes}},
                  {{outcome.inode_id, kAccessPosition}, {outcome.inode_id, kStatusPosition + 1}},
                  expiry_time});
  }
  if (call.kind == CallKind::kLookUp || call.kind == CallKind::kCreate ||
      call.kind == CallKind::kLink) {
    store_answer({session_id,
                  {{.kind = CallKind::kLookUp, .inode_id = call.inode_id, .name = call.name},
                   {.error = outcome.error, .inode_id = outcome.inode_id}},
                  make_key_range(call.inode_id, get_entry_position(call.name)),
                  expiry_time});
  } else if (call.kind == CallKind::kList && outcome.is_status_leased) {
    store_answer(
        {session_id, event, make_object_range(call.inode_id, kFirstEntryPosition), expiry_time});
  } else if (call.kind == CallKind::kRead) {
    store_answer({session_id, event, make_key_range(call.inode_id, kStatusPosition), expiry_time});
  }
}

void UpperCacheStub::invalidate_ranges(std::vector<KeyRange> ranges, Task on_done) {
  process_->start_timer(
      draw_delay(), [this, ranges = std::move(ranges), on_done = std::move(on_done)] {
        serve_and_drop_answers([&](const Answer& answer) {
          return std::ranges::any_of(
              ranges, [&](const KeyRange& range) { return range.overlaps(answer.source_range); });
        });
        on_done();
      });
}

bool UpperCacheStub::write_back_ranges(const std::vector<KeyRange>& ranges, Task on_done) {
  if (world_.get_random().draw_chance(70)) {
    return false;
  }
  process_->start_timer(draw_delay(), [this, ranges, on_done = std::move(on_done)] {
    callbacks_.on_write_back(ranges);
    on_done();
  });
  return true;
}

// Lets the releases of a session overtake each other.
bool UpperCacheStub::wait_for_mutations(const std::vector<KeyRange>& /*ranges*/,
                                        const Task& on_done) {
  if (world_.get_random().draw_chance(70)) {
    return false;
  }
  process_->start_timer(draw_delay(), on_done);
  return true;
}

void UpperCacheStub::store_answer(Answer answer) {
  const TimePoint expiry_time = answer.expiry_time;
  if (std::exchange(last_expiry_time_, expiry_time) != expiry_time) {
    // The kernel serves its cache even while the client is paused, so this is a task of the world.
    const Duration lifetime = expiry_time - process_->get_time();
    world_.schedule_task(lifetime - lifetime / kExpiryMarginDivisor, [this, expiry_time] {
      serve_and_drop_answers([&](const Answer& other) { return other.expiry_time <= expiry_time; });
    });
  }
  answer.event.is_from_upper_cache = true;
  const FileSystemCall& call = answer.event.call;
  auto key = std::tuple(call.kind, call.inode_id, call.name);
  answers_.insert_or_assign(std::move(key), std::move(answer));
}

void UpperCacheStub::drop_mutated_answers(const FileSystemCall& call) {
  // These calls do not name the children that they change.
  const bool changes_children = call.kind == CallKind::kUnlink || call.kind == CallKind::kRename ||
                                call.kind == CallKind::kRemoveDirectory;
  std::erase_if(answers_, [&](const auto& element) {
    const auto& [kind, inode_id, name] = element.first;
    if (kind == CallKind::kLookUp) {
      return (inode_id == call.inode_id && name == call.name) ||
             (inode_id == call.other_id && name == call.other_name);
    }
    return inode_id == call.inode_id || inode_id == call.other_id ||
           (changes_children && kind == CallKind::kGetAttributes);
  });
}

void UpperCacheStub::serve_and_drop_answers(const std::function<bool(const Answer&)>& is_selected) {
  for (auto element = answers_.begin(); element != answers_.end();) {
    if (!is_selected(element->second)) {
      ++element;
      continue;
    }
    Answer answer = std::move(answers_.extract(element++).mapped());
    if (process_->is_running() && process_->get_time() < answer.expiry_time) {
      callbacks_.on_answer_served(answer.session_id, std::move(answer.event));
    }
  }
}

Duration UpperCacheStub::draw_delay() {
  SeededRandom& random = world_.get_random();
  return random.draw_duration(Duration(0), random.draw_chance(80) ? max_delay_ / 100 : max_delay_);
}

}  // namespace epochfs
