#include <set>
#include <string>
#include <utility>
#include <vector>

#include "model/space.h"
#include "simulation/final_audit.h"
#include "simulation/stress/stress_scenarios.h"

namespace epochfs {
namespace {

using std::chrono::seconds;

constexpr Duration kMaxReclaimDelay = seconds(15);

// Like a kernel without memory pressure, it keeps its references until it is asked to drop them.
class ReferenceCache final : public client::UpperCache {
 public:
  explicit ReferenceCache(SimulatedCluster& cluster)
      : client_(cluster.add_client({.callbacks = {.upper_cache = this}})) {}
  ReferenceCache(const ReferenceCache&) = delete;
  ReferenceCache& operator=(const ReferenceCache&) = delete;
  ~ReferenceCache() override { client_.crash_client(); }

  Result<void> add_reference(const std::string& path) {
    return client_.run_attempt([&](client::Operation& operation) -> Result<void> {
      ASSIGN_OR_RETURN(const InodeId inode_id, resolve_path(operation, path));
      client_.get_client().add_reference(inode_id);
      referenced_ids_.insert(inode_id);
      return {};
    });
  }

  void invalidate_ranges(std::vector<KeyRange> /*ranges*/, Task on_done) override {
    client_.get_process().post_task(std::move(on_done));
  }
  bool write_back_ranges(const std::vector<KeyRange>& /*ranges*/, Task /*on_done*/) override {
    return false;
  }
  void release_orphan(InodeId inode_id) override {
    if (referenced_ids_.erase(inode_id) != 0) {
      client_.get_process().post_task(
          [this, inode_id] { client_.get_client().drop_references(inode_id, 1); });
    }
  }

 private:
  std::set<InodeId> referenced_ids_;
  TestClient& client_;
};

}  // namespace

Result<void> run_deleted_directories(StressRun& run) {
  SeededRandom& random = run.get_random();
  SimulatedCluster& cluster = run.start_cluster();
  ASSIGN_OR_RETURN(TestClient* const writer, run.add_writer("/tree"));
  std::vector<std::string> paths = {"/tree"};  // Each parent precedes its children.
  for (uint64_t index = random.draw_between(1, 100); index > 0; --index) {
    paths.push_back(fmt::format("{}/{}", random.draw_element(paths), index));
    RETURN_IF_ERROR(writer->create_directory(paths.back()));
  }
  ReferenceCache cache(cluster);
  for (const std::string& path : paths) {
    RETURN_IF_ERROR(cache.add_reference(path));
  }
  for (; !paths.empty(); paths.pop_back()) {
    RETURN_IF_ERROR(writer->remove_directory(paths.back()));
  }
  ASSIGN_OR_RETURN(const ObjectAttributes root, writer->get_attributes("/"));
  RETURN_IF_ERROR(writer->shut_down());
  if (random.draw_chance(30)) {
    cluster.run_for(random.draw_duration(Duration(0), seconds(2)));
    run.crash_leader(random.draw_below(cluster.get_options().shard_count), seconds(1));
  }
  return wait_until_space_is_free(cluster, get_object_cost(root.access), kMaxReclaimDelay);
}

}  // namespace epochfs
