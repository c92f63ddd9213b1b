#pragma once

#include <functional>
#include <memory>

#include "runtime/runtime.h"

// Lets a server start the worker of a job, which is a client.
namespace epochfs {

namespace proto {
class Job;
}  // namespace proto

// Destroying it stops the worker, without waiting.
class RunningJob {
 public:
  virtual ~RunningJob() = default;
};

// Called in a task of `runtime`.
using JobLauncher = std::function<std::unique_ptr<RunningJob>(
    Runtime& runtime, const proto::ClusterMap& cluster_map, const proto::Job& job)>;

}  // namespace epochfs
