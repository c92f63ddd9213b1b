#include "simulated_cluster/simulated_host.h"

#include <utility>

#include "base/check.h"

namespace epochfs {

SimulatedHost::SimulatedHost(SimulatedWorld& world, ProcessOptions options,
                             const std::vector<uint32_t>& service_ids, MemoryLogOptions log_options,
                             NodeFactory node_factory)
    : world_(world),
      address_(options.address),
      log_options_(log_options),
      node_factory_(std::move(node_factory)) {
  for (const uint32_t service_id : service_ids) {
    options.service_id = service_id;
    processes_.push_back(&world.add_process(options));
  }
  restart_host();
}

SimulatedHost::~SimulatedHost() { crash_host(); }

void SimulatedHost::crash_host(CrashKind kind) {
  if (!std::exchange(is_running_, false)) {
    return;
  }
  for (SimulatedProcess* process : processes_) {
    process->crash_process(kind);
  }
  // Whatever destructors write must not reach the disk.
  Disk disk = back_up_disk();
  services_.clear();
  disk_ = std::move(disk);
}

void SimulatedHost::restart_host() {
  if (std::exchange(is_running_, true)) {
    return;
  }
  for (SimulatedProcess* process : processes_) {
    if (!process->is_running()) {
      process->restart_process();
    }
    const uint32_t service_id = process->get_options().service_id;
    HostedService& service = services_[service_id];
    service.log = std::make_unique<MemoryAppendLog>(*process, disk_[service_id].log, log_options_);
    service.store = std::make_unique<MemoryKeyValueStore>(disk_[service_id].store);
    node_factory_(*process, service);
  }
}

void SimulatedHost::pause_host() {
  for (SimulatedProcess* process : processes_) {
    process->pause_process();
  }
}

void SimulatedHost::resume_host() {
  for (SimulatedProcess* process : processes_) {
    process->resume_process();
  }
}

void SimulatedHost::step_wall_clock(Duration step) {
  for (SimulatedProcess* process : processes_) {
    process->step_wall_clock(step);
  }
}

SimulatedHost::Disk SimulatedHost::back_up_disk() {
  Disk disk = disk_;
  for (auto& [service_id, service_disk] : disk) {
    service_disk.log.simulate_power_loss(world_.get_random().draw_number());
    service_disk.store.simulate_power_loss(world_.get_random().draw_number());
  }
  return disk;
}

void SimulatedHost::replace_disk(Disk disk) {
  CHECK(!is_running_, "address={} must be down", address_);
  disk_ = std::move(disk);
}

const HostedService* SimulatedHost::find_service(uint32_t service_id) const {
  const auto service = services_.find(service_id);
  return service == services_.end() ? nullptr : &service->second;
}

}  // namespace epochfs
