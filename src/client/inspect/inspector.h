#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "client/inspection.h"
#include "client/link/replica_survey.h"
#include "client/session_life_cycle.h"

namespace epochfs::client {

// Implements Client::inspect_activity.
class Inspector {
 public:
  Inspector(Runtime& runtime, SessionLifeCycle& sessions)
      : runtime_(runtime), sessions_(sessions) {}

  void start_inspection(const std::vector<std::string>& path_names,
                        std::function<void(Inspection)> on_done);

 private:
  struct PendingInspection {
    Inspection result;
    proto::PathQuery query;  // The part of the path that is not resolved yet.
    size_t resolved_name_count = 0;
    std::function<void(Inspection)> on_done;
  };

  void send_query(const std::shared_ptr<PendingInspection>& pending);
  // Asks the replicas what they wait for, if a shard has no leader.
  void finish_inspection(const std::shared_ptr<PendingInspection>& pending);
  // Returns whether the path continues on another shard.
  static bool advance_query(PendingInspection& pending);
  void add_blocked_paths(Inspection& inspection) const;

  Runtime& runtime_;
  SessionLifeCycle& sessions_;
  std::list<std::optional<ReplicaSurvey>> surveys_;
  Lifetime lifetime_;
};

}  // namespace epochfs::client
