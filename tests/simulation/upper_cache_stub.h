#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <tuple>
#include <vector>

#include "client/client.h"
#include "simulation/history.h"
#include "support/simulated_world.h"

namespace epochfs {

// Stands for the kernel's cache. It keeps each answer for as long as the contract of UpperCache
// allows, and serves it once more at the last such instant, so that the history shows any
// staleness.
class UpperCacheStub final : public client::UpperCache {
 public:
  struct Callbacks {
    std::function<void(SessionId, CallEvent)> on_answer_served;
    // Dirty pages within the ranges may be written now.
    std::function<void(const std::vector<KeyRange>&)> on_write_back;
  };

  UpperCacheStub(SimulatedWorld& world, Duration max_delay, Callbacks callbacks);

  // Must precede any other call.
  void set_process(SimulatedProcess& process) { process_ = &process; }
  // Caches the answer of a read for `lifetime`, or drops what a mutation changed.
  void observe_call(SessionId session_id, const CallEvent& event, Duration lifetime);

  void invalidate_ranges(std::vector<KeyRange> ranges, Task on_done) override;
  bool wait_for_mutations(const std::vector<KeyRange>& ranges, const Task& on_done) override;
  bool write_back_ranges(const std::vector<KeyRange>& ranges, Task on_done) override;
  void drop_mutated_answers(const FileSystemCall& call);

 private:
  struct Answer {
    SessionId session_id = 0;
    CallEvent event;
    KeyRange source_range;
    TimePoint expiry_time;
  };

  void store_answer(Answer answer);
  void serve_and_drop_answers(const std::function<bool(const Answer&)>& is_selected);
  [[nodiscard]] Duration draw_delay();

  SimulatedWorld& world_;
  Duration max_delay_;
  Callbacks callbacks_;
  SimulatedProcess* process_ = nullptr;
  std::map<std::tuple<CallKind, InodeId, std::string>, Answer> answers_;
  TimePoint last_expiry_time_;
};

}  // namespace epochfs
