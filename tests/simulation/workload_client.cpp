#include "simulation/workload_client.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "simulation/trace.h"

namespace epochfs {
namespace {

constexpr size_t kMaxHandleCount = 4;
constexpr int kSuspendCount = 12;
constexpr Duration kMaxActionInterval = std::chrono::milliseconds(10);
constexpr Duration kUsualLockDuration = std::chrono::milliseconds(300);
constexpr uint64_t kLockedByteCount = 4;
constexpr Duration kMaxInterruptDelay = std::chrono::milliseconds(200);

TestClientOptions draw_client_options(SimulatedCluster& cluster, const Scenario& scenario,
                                      uint32_t home_index, uint32_t site_index,
                                      SessionId previous_session_id) {
  SeededRandom& random = cluster.get_world().get_random();
  TestClientOptions options{
      .site_index = site_index, .client = scenario.client, .credential = scenario.credential};
  options.client.previous_session_id = previous_session_id;
  if (random.draw_chance(70)) {
    options.client.home_shard_id = random.draw_below(scenario.cluster.shard_count);
  }
  if (options.client.disk_cache.capacity_bytes != 0) {
    options.client.disk_cache.path = cluster.get_cache_path(fmt::format("home-{}", home_index));
  }
  return options;
}

}  // namespace

WorkloadClient::WorkloadClient(SimulatedCluster& cluster, Recording& recording,
                               const Scenario& scenario, uint32_t home_index,
                               SessionId previous_session_id)
    : world_(cluster.get_world()),
      options_(scenario.workload),
      lock_checker_(recording.locks),
      max_lock_duration_(scenario.faults.empty() ? kUsualLockDuration
                                                 : 3 * scenario.get_session_timeout()),
      home_index_(home_index),
      site_index_(home_index % scenario.cluster.site_count),
      client_(cluster, recording,
              draw_client_options(cluster, scenario, home_index, site_index_, previous_session_id),
              options_.max_invalidation_delay),
      threads_(options_.thread_count) {
  client_.set_write_back_handler([this](const auto& ranges) { write_back_pages(ranges); });
  for (Thread& thread : threads_) {
    thread.remaining_burst_length = options_.max_burst_length;
    schedule_action(thread);
  }
  // The last one ends early enough for the release of its files.
  for (int count = 0; scenario.has_suspends && count < kSuspendCount; ++count) {
    SeededRandom& random = world_.get_random();
    get_test_client().get_process().start_timer(
        random.draw_duration(Duration(0), scenario.duration / 2),
        [this, duration = random.draw_duration(Duration(0), scenario.duration / 10)] {
          client_.suspend_session(duration);
        });
  }
}

bool WorkloadClient::has_pending_operation() const {
  return client_.is_running() && (pending_operation_count_ > 0 || is_shutting_down_);
}

void WorkloadClient::start_shutdown() {
  stop_threads();
  if (!std::exchange(is_shutting_down_, true)) {
    shut_down_when_idle();
  }
}

void WorkloadClient::shut_down_when_idle() {
  get_test_client().get_process().start_timer(kMaxActionInterval, [this] {
    if (pending_operation_count_ > 0) {
      shut_down_when_idle();
    } else {
      client_.start_shutdown();
    }
  });
}

void WorkloadClient::schedule_action(Thread& thread) {
  SeededRandom& random = world_.get_random();
  Duration max_delay = random.draw_chance(50) ? Duration(0) : kMaxActionInterval;
  if (thread.remaining_burst_length-- == 0) {
    thread.remaining_burst_length = random.draw_below(options_.max_burst_length);
    max_delay = options_.max_idle_duration;
  }
  get_test_client().get_process().start_timer(random.draw_duration(Duration(0), max_delay),
                                              [this, &thread] { start_action(thread); });
}

void WorkloadClient::start_action(Thread& thread) {
  if (is_stopped_) {
    return;
  }
  SeededRandom& random = world_.get_random();
  if (random.draw_chance(20)) {
    client_.acknowledge_discarded_epochs();
  }
  const RandomAction action{random.draw_element(options_.actions), random.draw_number(),
                            home_index_};
  if (action.kind == ActionKind::kClose || thread.handles.size() > kMaxHandleCount) {
    close_handle(thread);
    schedule_action(thread);
    return;
  }
  if (action.kind == ActionKind::kLock) {
    start_lock(thread);
    return;
  }
  thread.save_start_index.reset();
  const auto attempt = [this, &thread, action](client::Operation& operation) {
    if (action.kind != ActionKind::kSave && action.kind != ActionKind::kFlush) {
      return attempt_random_action(action, options_, client_, operation, thread.handles);
    }
    const Result<void> result =
        client_.perform_save(operation, action.kind == ActionKind::kFlush, thread.save_start_index);
    return result || result.error().code != client::kWouldBlock;
  };
  start_operation(attempt, [this, &thread] { schedule_action(thread); });
}

void WorkloadClient::start_operation(std::function<bool(client::Operation&)> attempt,
                                     const Task& on_done) {
  const Task finish_operation = [this, on_done, start_time = world_.get_elapsed_time()] {
    --pending_operation_count_;
    longest_wait_ = std::max(longest_wait_, world_.get_elapsed_time() - start_time);
    on_done();
  };
  attempt = client_.track_operation(std::move(attempt));
  ++pending_operation_count_;
  client::Client& client = get_test_client().get_client();
  const client::Client::OperationId operation_id = client.run_operation(
      [this, attempt = std::move(attempt), finish_operation](client::Operation& operation) {
        get_test_client().get_process().get_work_meter().charge_work({.attempt_count = 1});
        if (attempt(operation)) {
          finish_operation();
        }
      });
  SeededRandom& random = world_.get_random();
  if (operation_id != 0 && random.draw_chance(5)) {
    get_test_client().get_process().start_timer(
        random.draw_duration(Duration(0), kMaxInterruptDelay),
        [&client, operation_id, finish_operation] {
          if (client.cancel_operation(operation_id)) {
            PROBE("simulation.operation_interrupted");
            finish_operation();
          }
        });
  }
}

// The root directory is the one object that all clients can name and that is never stale.
void WorkloadClient::start_lock(Thread& thread) {
  SeededRandom& random = world_.get_random();
  const uint64_t owner_id = lock_checker_.allocate_owner_id();
  client::FileLock lock{.target = {kRootInodeId, proto::LOCK_FAMILY_FLOCK},
                        .owner_id = owner_id,
                        .file_handle = owner_id};
  if (random.draw_chance(70)) {
    lock.target.family = proto::LOCK_FAMILY_FCNTL;
    lock.range.begin_offset = random.draw_below(kLockedByteCount);
    lock.range.end_offset = random.draw_between(lock.range.begin_offset + 1, kLockedByteCount);
  }
  lock.range.mode = random.draw_chance(30) ? proto::LOCK_MODE_SHARED : proto::LOCK_MODE_EXCLUSIVE;
  const client::LockAction action =
      random.draw_chance(30) ? client::LockAction::kTry : client::LockAction::kWait;
  thread.has_root_reference = false;
  const auto attempt = [this, &thread, lock, action](client::Operation& operation) {
    // Like the kernel, it opens the object before it locks it.
    if (!thread.has_root_reference) {
      if (client_.perform_call(operation, {.inode_id = kRootInodeId}).error ==
          client::kWouldBlock) {
        return false;
      }
      get_test_client().get_client().add_reference(kRootInodeId);
      thread.has_root_reference = true;
    }
    const auto conflict = operation.lock_range(lock, action);
    if (!conflict && conflict.error().code == client::kWouldBlock) {
      return false;
    }
    if (!conflict) {
      lock_checker_.record_error(lock, conflict.error());
    } else if (!*conflict) {
      TRACE_SIMULATION(spdlog::level::debug, world_, "{} locks owner_id={}",
                       get_test_client().get_address(), lock.owner_id);
      lock_checker_.record_acquisition(get_test_client(), lock);
    }
    return true;
  };
  start_operation(attempt, [this, &thread, lock] {
    get_test_client().get_process().start_timer(draw_lock_duration(), [this, &thread, lock] {
      if (thread.has_root_reference) {
        release_lock(lock);
      }
      schedule_action(thread);
    });
  });
}

Duration WorkloadClient::draw_lock_duration() {
  SeededRandom& random = world_.get_random();
  const bool is_long = !is_stopped_ && random.draw_chance(5);
  return random.draw_duration(Duration(0), is_long ? max_lock_duration_ : kUsualLockDuration);
}

void WorkloadClient::release_lock(const client::FileLock& lock) {
  lock_checker_.record_release(lock.owner_id);
  client::Client& client = get_test_client().get_client();
  client.unlock_file_handle(kRootInodeId, lock.file_handle);
  client.drop_references(kRootInodeId, 1);
}

void WorkloadClient::close_handle(Thread& thread) {
  if (!thread.handles.empty()) {
    std::swap(world_.get_random().draw_element(thread.handles), thread.handles.back());
    get_test_client().get_client().drop_references(thread.handles.back().inode_id, 1);
    thread.handles.pop_back();
  }
}

void WorkloadClient::write_back_pages(const std::vector<KeyRange>& ranges) {
  for (const ObjectHandle& handle : threads_.front().handles) {
    const bool is_in_range = std::ranges::any_of(ranges, [&](const KeyRange& range) {
      return range.contains(Key{handle.inode_id, kStatusPosition});
    });
    if (is_stopped_ || !is_in_range || handle.type != proto::FILE_TYPE_REGULAR) {
      continue;
    }
    PROBE("simulation.page_written_back");
    const FileSystemCall call{.kind = CallKind::kWrite,
                              .inode_id = handle.inode_id,
                              .size_bytes = 100,
                              .data_seed = world_.get_random().draw_number()};
    // The thread may close its handle while the write waits.
    client::Client& client = get_test_client().get_client();
    client.add_reference(handle.inode_id);
    start_operation(
        [this, call, handle](client::Operation& operation) {
          return client_.perform_call(operation, call, handle.reference_session_id).error !=
                 client::kWouldBlock;
        },
        [this, &client, handle] {
          get_test_client().get_process().post_task(
              [&client, handle] { client.drop_references(handle.inode_id, 1); });
        });
    return;
  }
}

}  // namespace epochfs
