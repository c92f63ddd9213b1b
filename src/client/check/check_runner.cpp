#include "client/check/check_runner.h"

#include <utility>

namespace epochfs::client {

void CheckRunner::start_check(const proto::ClusterMap& cluster_map,
                              std::function<void(Result<CheckReport>)> on_done) {
  if (cluster_map.shards().empty()) {
    runtime_.post_task([on_done = std::move(on_done)] {
      on_done(make_error(std::errc::not_connected, "no session was opened yet"));
    });
    return;
  }
  const auto check = checks_.emplace(checks_.end());
  *check = std::make_unique<FileSystemCheck>(
      runtime_, cluster_map,
      [this, check, on_done = std::move(on_done)](Result<CheckReport> report) {
        checks_.erase(check);
        on_done(std::move(report));
      });
}

}  // namespace epochfs::client
