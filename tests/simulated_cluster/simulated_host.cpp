#include "simulated_cluster/simulated_host.h"

#include <utility>

#include "base/check.h"
#include "model/restore_plan.h"

namespace epochfs {

SimulatedHost::SimulatedHost(SimulatedWorld& world, ProcessOptions options,
                             MemoryLogOptions log_options, NodeOptions node_options)
    : world_(world),
      options_(std::move(options)),
      log_options_(log_options),
      node_options_(std::move(node_options)) {
  restart_host();
}

SimulatedHost::~SimulatedHost() { crash_host(); }

void SimulatedHost::crash_host(CrashKind kind) {
  if (!std::exchange(is_running_, false)) {
    return;
  }
  for (const auto& [service_id, process] : processes_) {
    process->crash_process(kind);
  }
  // Whatever destructors write must not reach the disk.
  Disk disk = back_up_disk();
  server_.reset();
  edge_.reset();
  cache_.reset();
  services_.clear();
  disk_ = std::move(disk);
}

void SimulatedHost::restart_host() {
  if (std::exchange(is_running_, true)) {
    return;
  }
  for (const auto& [service_id, process] : processes_) {
    if (!process->is_running()) {
      process->restart_process();
    }
  }
  start_cache_service(cache_options_);
  if (auto* edge_options = std::get_if<edge::EdgeNodeOptions>(&node_options_)) {
    storage::AppendLog& log = *open_service(0).log;
    edge_options->on_revocations = [this](const proto::CredentialRevocations& revocations) {
      if (cache_) {
        cache_->add_revocations(revocations);
      }
    };
    edge_ = edge::make_edge_node(get_process(0), log, *edge_options);
    return;
  }
  server::ShardNodeOptions options = std::get<server::ShardNodeOptions>(node_options_);
  options.cluster_map = disk_.cluster_map.value_or(options.file_map);
  server_ = std::make_unique<server::ServerHost>(static_cast<server::ServerPlatform&>(*this),
                                                 std::move(options));
  CHECK(server_->start_nodes().has_value());
}

void SimulatedHost::start_cache_service(shared_cache::CacheServiceOptions options) {
  cache_options_ = std::move(options);
  if (cache_options_.disk.is_enabled()) {
    cache_.emplace(get_process(shared_cache::kCacheServiceId), cache_options_);
  }
}

void SimulatedHost::pause_host() {
  for (const auto& [service_id, process] : processes_) {
    process->pause_process();
  }
}

void SimulatedHost::resume_host() {
  for (const auto& [service_id, process] : processes_) {
    process->resume_process();
  }
}

void SimulatedHost::step_wall_clock(Duration step) {
  for (const auto& [service_id, process] : processes_) {
    process->step_wall_clock(step);
  }
}

void SimulatedHost::occupy_threads(Duration duration) {
  for (const auto& [service_id, process] : processes_) {
    process->occupy_thread(duration);
  }
}

SimulatedHost::Disk SimulatedHost::back_up_disk() {
  Disk disk = disk_;
  for (auto& [service_id, service_disk] : disk.services) {
    service_disk.log.simulate_power_loss(world_.get_random().draw_number());
    const uint64_t seed = world_.get_random().draw_number();
    service_disk.store.simulate_power_loss(seed);
    service_disk.packs.simulate_power_loss(seed);
  }
  return disk;
}

void SimulatedHost::replace_disk(Disk disk) {
  CHECK(!is_running_, "address={} must be down", get_address());
  ++disk_replacement_count_;
  disk_ = std::move(disk);
}

void SimulatedHost::apply_restore_plan(const proto::RestorePlan& plan) {
  CHECK(!is_running_, "address={} must be down", get_address());
  if (disk_.cluster_map) {
    disk_.cluster_map = epochfs::apply_restore_plan(*disk_.cluster_map, plan);
  }
}

const HostedService* SimulatedHost::find_service(uint32_t service_id) const {
  const auto service = services_.find(service_id);
  return service == services_.end() ? nullptr : &service->second;
}

server::ShardNode* SimulatedHost::find_replica(ShardId shard_id) const {
  server::ShardNode* replica = nullptr;
  if (server_ != nullptr) {
    server_->visit_replicas(
        [&](ShardId id, server::ShardNode& node) { replica = id == shard_id ? &node : replica; });
  }
  return replica;
}

void SimulatedHost::post_task(Task task, Duration delay) {
  get_process(0).start_timer(delay, std::move(task));
}

void SimulatedHost::run_on_shard(ShardId shard_id, absl::FunctionRef<void(Runtime&)> function) {
  function(get_process(shard_id));
}

Result<void> SimulatedHost::store_map(const proto::ClusterMap& map) {
  disk_.cluster_map = map;
  return {};
}

bool SimulatedHost::has_storage(ShardId shard_id) const {
  return disk_.services.contains(shard_id);
}

Result<server::ServerPlatform::Storage> SimulatedHost::open_storage(
    server::ShardNodeOptions& options) {
  const HostedService& service = open_service(options.shard_id);
  options.pack_store = service.packs;
  return Storage{*service.log, *service.store};
}

Result<void> SimulatedHost::erase_storage(ShardId shard_id) {
  services_.at(shard_id).packs->detach_disk();
  services_.erase(shard_id);
  disk_.services.erase(shard_id);
  return {};
}

SimulatedProcess& SimulatedHost::get_process(uint32_t service_id) {
  SimulatedProcess*& process = processes_[service_id];
  if (process == nullptr) {
    options_.service_id = service_id;
    process = &world_.add_process(options_);
  }
  return *process;
}

HostedService& SimulatedHost::open_service(uint32_t service_id) {
  ServiceDisk& disk = disk_.services[service_id];
  SimulatedProcess& process = get_process(service_id);
  const auto restart_process = [this] {
    throw TaskAbort([this] {
      crash_host();
      restart_host();
    });
  };
  return services_[service_id] = {std::make_unique<MemoryAppendLog>(process, disk.log, log_options_,
                                                                    &process.get_work_meter()),
                                  std::make_unique<MemoryKeyValueStore>(
                                      disk.store, &process.get_work_meter(), restart_process),
                                  std::make_shared<MemoryPackStore>(disk.packs)};
}

}  // namespace epochfs
