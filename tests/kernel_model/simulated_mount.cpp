#include "kernel_model/simulated_mount.h"

#include <cerrno>
#include <chrono>
#include <cstring>
#include <filesystem>
#include <set>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "kernel_model/linux/dentry_cache.h"
#include "kernel_model/linux/page_cache.h"

namespace epochfs::kernel_model {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMonitorInterval = 200ms;
constexpr Duration kStalePeriodInterval = 2ms;

fuse::CoherenceOptions add_request_counter(fuse::CoherenceOptions options, const Machine& machine) {
  options.count_kernel_requests = [&machine] { return machine.connection.get_request_count(); };
  return options;
}

}  // namespace

// The simulated process, which exists only after the adapter that its client needs.
class SimulatedMount::DaemonRuntime final : public net::ThreadedRuntime {
 public:
  [[nodiscard]] TimePoint get_time() const override { return process->get_time(); }
  [[nodiscard]] int64_t get_wall_time_ns() const override { return process->get_wall_time_ns(); }
  uint64_t generate_random_number() override { return process->generate_random_number(); }
  void post_task(Task task) override { process->post_task(std::move(task)); }
  TimerId start_timer(Duration delay, Task task) override {
    return process->start_timer(delay, std::move(task));
  }
  void cancel_timer(TimerId timer_id) override { process->cancel_timer(timer_id); }
  void run_in_background(Task work, Task on_done) override {
    process->run_in_background(std::move(work), std::move(on_done));
  }
  [[nodiscard]] std::unique_ptr<Connection> connect(const ConnectOptions& options) override {
    return process->connect(options);
  }
  void set_accept_handler(AcceptHandler handler) override {
    process->set_accept_handler(std::move(handler));
  }
  void set_cluster_id(uint64_t cluster_id) override { process->set_cluster_id(cluster_id); }
  void run_serialized(absl::FunctionRef<void()> function) override { function(); }
  void run_after_unlock(Task action) override { action(); }
  void start_polling(Duration /*duration*/) override {}
  [[nodiscard]] bool is_polling() override { return false; }

  SimulatedProcess* process = nullptr;
};

SimulatedMount::SimulatedMount(SimulatedCluster& cluster, uint32_t index,
                               const MountOptions& options, History& history)
    : world_(cluster.get_world()),
      index_(index),
      history_(history),
      machine_(world_, index, options.kernel_version, options.scheduler),
      notifier_(machine_),
      runtime_(std::make_unique<DaemonRuntime>()),
      channel_(fuse::FuseChannel::create(nullptr, {}, {}).value()),
      adapter_(std::make_unique<fuse::FuseAdapter>(
          *runtime_, *channel_, notifier_,
          fuse::FuseAdapterOptions{
              .state_path = std::filesystem::temp_directory_path(),
              .page_expiry = options.page_expiry,
              .coherence = add_request_counter(options.coherence, machine_)})) {
  client_ = &cluster.add_client(
      {.site_index = options.site_index,
       .callbacks = {.upper_cache = &adapter_->get_coherence(),
                     .on_session_opened =
                         [this](SessionId) { adapter_->get_process_checks().handle_new_session(); },
                     .has_open_files = [this] { return adapter_->has_open_files(); }}});
  runtime_->process = &client_->get_process();
  notifier_.attach_process(client_->get_process());
  adapter_->attach_client(client_->get_client());
  machine_.connection.uses_ring = options.uses_ring;
  machine_.connection.max_background_count = options.coherence.max_background_count;
  if (options.uses_ring) {
    adapter_->get_runner().expect_lost_interrupts();
  }
  machine_.connection.attach_daemon(
      *runtime_, fuse::FuseAdapter::make_operations(options.coherence), adapter_.get());
  monitor_client();
  machine_.scheduler.start_thread(
      "reclaim", [this, interval = options.reclaim_interval] { reclaim_memory(interval); });
}

SimulatedMount::~SimulatedMount() { client_->crash_client(); }

void SimulatedMount::set_paused(bool is_paused) {
  if (is_paused) {
    client_->get_process().pause_process();
  } else {
    client_->get_process().resume_process();
  }
  update_state();
  machine_.scheduler.wake_threads();
}

void SimulatedMount::set_suspended(bool is_suspended) {
  suspend_period_.is_open |=
      is_running() && client_->get_client().get_remaining_lease_duration() == Duration::zero();
  machine_.scheduler.set_suspended(is_suspended);
  set_paused(is_suspended);
}

void SimulatedMount::crash_mount() {
  Call loss = start_call("crash");
  loss.kind = Call::Kind::kLoss;
  finish_call(std::move(loss));
  client_->crash_client(CrashKind::kPowerLoss);
  machine_.connection.abort_connection();
}

void SimulatedMount::drop_dentries() {
  is_stopping_ = true;
  prune_dentries(machine_, [](const Dentry&) { return true; });
}

Call SimulatedMount::start_call(std::string_view description) {
  update_state();
  const Instant start = history_.take_instant();
  machine_.scheduler.log_event("start #{} {}", start, description);
  return {.mount_index = index_,
          .start = start,
          .description = fmt::format("[#{} mount{} {}]", start, index_, description)};
}

void SimulatedMount::finish_call(Call call) {
  call.end = history_.take_instant();
  history_.calls.push_back(std::move(call));
}

bool SimulatedMount::has_failed_since(Instant start) {
  update_state();
  return !is_running() || failure_instant_ >= start;
}

bool SimulatedMount::may_have_stale_caches(Instant start, bool is_mapping) {
  update_state();
  return !is_running() || suspend_period_.end >= start ||
         (is_mapping && mapping_period_.end >= start);
}

// After a loss, every write-back fails with EIO until the next recovery.
Result<void> SimulatedMount::check_losses(bool may_end_session) const {
  const auto make_violation = [this](std::string_view text) {
    return make_error(std::errc::io_error, "session: no fault of mount{} explains: {}", index_,
                      text);
  };
  std::set<uint64_t> explained_counts;
  for (const auto& stores : machine_.lost_stores) {
    if (stores->lacks_lease) {
      PROBE("check.excluded_loss");
      explained_counts.insert({stores->first_recovery_count, stores->last_recovery_count});
    }
  }
  for (const auto& stores : machine_.lost_stores) {
    const bool follows_loss = may_end_session ||
                              explained_counts.contains(stores->first_recovery_count) ||
                              explained_counts.contains(stores->last_recovery_count);
    if (!stores->lacks_lease && (stores->error_number == ENOSPC || !follows_loss)) {
      return make_violation(fmt::format("{} for the write-back of {}",
                                        strerrorname_np(stores->error_number),
                                        stores->description));
    }
    explained_counts.insert(stores->last_recovery_count);
  }
  for (uint64_t count = 0; count < recovery_reasons_.size() && !may_end_session; ++count) {
    if (!explained_counts.contains(count)) {
      return make_violation(recovery_reasons_[count]);
    }
  }
  return has_ended_session_ && !may_end_session ? make_violation("the session ended")
                                                : Result<void>();
}

uint64_t SimulatedMount::get_known_inode_count() const {
  return adapter_->get_coherence().get_inodes().get_inode_count();
}

void SimulatedMount::update_state() {
  if (!is_running()) {
    return;
  }
  const client::ClientStatus status = client_->get_status();
  const bool has_moved = status.home_shard_move_count != home_shard_move_count_;
  const bool has_ended = session_id_ != 0 && status.session_id != session_id_ && !has_moved;
  has_ended_session_ |= has_ended;
  if (status.discarded || has_ended) {
    failure_instant_ = history_.last_instant;
  }
  home_shard_move_count_ = status.home_shard_move_count;
  session_id_ = status.session_id;
  const bool has_lapsed = client_->get_client().get_remaining_lease_duration() == Duration::zero();
  mapping_period_.is_open |=
      has_lapsed && (client_->get_process().is_paused() || notifier_.has_jobs());
  for (StalePeriod* period : {&suspend_period_, &mapping_period_}) {
    period->end = period->is_open ? history_.last_instant + 1 : period->end;
    if (period->is_open && !std::exchange(is_closing_periods_, true)) {
      close_stale_periods();
    }
  }
}

// Its timer fires after those of the daemon that became due in a pause.
void SimulatedMount::close_stale_periods() {
  runtime_->start_timer(kStalePeriodInterval, [this] {
    update_state();
    if (notifier_.has_jobs()) {
      close_stale_periods();
    } else {
      is_closing_periods_ = suspend_period_.is_open = mapping_period_.is_open = false;
    }
  });
}

void SimulatedMount::monitor_client() {
  update_state();
  const client::ClientStatus status = client_->get_status();
  if (status.discarded) {
    PROBE("mount.loss_acknowledged");
    Call loss = start_call(fmt::format("recover after {:?}", status.discarded->reason));
    loss.kind = Call::Kind::kLoss;
    recovery_reasons_.push_back(status.discarded->reason);
    ++machine_.connection.recovery_count;
    std::ignore = client_->get_client().acknowledge_discarded_epochs();
    finish_call(std::move(loss));
  } else if (status.saved_sequence == status.accepted_sequence &&
             std::exchange(saved_sequence_, status.saved_sequence) != status.saved_sequence &&
             status.session_id != 0) {
    Call save = start_call("status reports all mutations as saved");
    save.kind = Call::Kind::kSave;
    finish_call(std::move(save));
  }
  runtime_->start_timer(kMonitorInterval, [this] { monitor_client(); });
}

// wb_workfn writes dirty pages back, and the shrinkers free clean pages and unused dentries.
void SimulatedMount::reclaim_memory(Duration interval) {
  Scheduler& scheduler = machine_.scheduler;
  SeededRandom& random = scheduler.get_random();
  while (!is_stopping_) {
    scheduler.sleep_for(random.draw_duration(0ms, 2 * interval));
    prune_dentries(machine_, [&](const Dentry&) { return random.draw_chance(10); });
    const InodePointer inode = random.draw_element(machine_.inodes).second.lock();
    write_back_pages(*inode, kAllPageIndexes);
    if (inode->pages.empty()) {
      continue;
    }
    const PagePointer page = random.draw_element(inode->pages).second;
    const PageRange range{page->index, page->index};
    if (page.use_count() == 2 && !page->is_dirty && !page->is_locked &&
        !has_write_back(*inode, range)) {
      PROBE("kernel.page_reclaimed");
      invalidate_pages(*inode, range);
    }
  }
}

}  // namespace epochfs::kernel_model
