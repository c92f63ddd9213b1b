#include "fuse/transport/ring_transport.h"

#include <liburing.h>
#include <sys/prctl.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <list>

#include "base/thread_name.h"
#include "base/thread_scheduling.h"
#include "base/thread_start.h"
#include "fuse/transport/notifications.h"

namespace epochfs::fuse {
namespace {

// The stack and allocator cache of a worker, its ring and the headers of its entries.
constexpr uint64_t kBytesPerQueue = 64 * kKiB;

// The kernel delivers no request until every possible CPU has a queue.
Result<size_t> read_possible_cpu_count() {
  std::string list;
  std::ifstream("/sys/devices/system/cpu/possible") >> list;
  if (!list.starts_with('0') || list.find(',') != std::string::npos) {
    return make_error(std::errc::not_supported,
                      "/sys/devices/system/cpu/possible has {:?}, expected one range from 0", list);
  }
  return get_nprocs_conf();
}

bool may_run_on_all_cpus() {
  bool is_permitted = false;
  std::ignore = try_start_thread([&](const auto&) {
    cpu_set_t cpus;
    std::memset(&cpus, 0xff, sizeof(cpus));
    sched_setaffinity(0, sizeof(cpus), &cpus);
    is_permitted = std::ssize(list_allowed_cpus()) >= get_nprocs();
  });
  return is_permitted;
}

}  // namespace

Result<std::unique_ptr<RingTransport>> RingTransport::create(RingOptions options) {
  ASSIGN_OR_RETURN(const size_t cpu_count, read_possible_cpu_count());
  if (cpu_count * kBytesPerQueue > options.memory_limit_bytes) {
    return make_error(std::errc::not_enough_memory, "memory_limit is too small for cpu_count={}",
                      cpu_count);
  }
  if (!may_run_on_all_cpus()) {  // run_supervisor must be able to send a request from each.
    return make_error(std::errc::operation_not_permitted, "the cpuset of the daemon omits a CPU");
  }
  std::unique_ptr<RingTransport> transport(new RingTransport(std::move(options)));
  RingContext& context = transport->context_;
  const RingOptions& settings = transport->options_;
  context.device_descriptor = settings.device_descriptor;
  ASSIGN_OR_RETURN(context.entries, RingEntries::create(settings.max_write_bytes));
  context.max_resident_bytes = settings.memory_limit_bytes - (cpu_count * kBytesPerQueue);
  context.may_use_idle_policy = settings.may_use_idle_policy;
  io_uring_params parameters{};
  context.unused_ring =
      FileDescriptor(static_cast<int>(syscall(SYS_io_uring_setup, 1, &parameters)));
  if (!context.unused_ring.is_valid()) {
    return make_system_error("io_uring_setup failed");
  }
  context.dispatch_request = std::bind_front(&RingTransport::dispatch_request, transport.get());
  context.on_activated = std::bind_front(&RingTransport::notify_supervisor, transport.get());
  for (size_t cpu_index = 0; cpu_index < cpu_count; ++cpu_index) {
    ASSIGN_OR_RETURN(auto queue, RingQueue::create(context, cpu_index));
    transport->queues_.push_back(std::move(queue));
  }
  auto thread = try_start_thread(std::bind_front(&RingTransport::run_supervisor, transport.get()));
  if (!thread) {
    return make_error(std::errc::resource_unavailable_try_again, "cannot start a thread");
  }
  transport->supervisor_ = *std::move(thread);
  return transport;
}

Result<void> RingTransport::start_serving() {
  // A core dump suspends the workers, and then waits for all other threads. Neither a signal nor an
  // abort would end a request of such a thread to a suspended worker.
  prctl(PR_SET_DUMPABLE, 0);
  for (const auto& queue : queues_) {
    queue->start_serving();
  }
  wait_for_queued_requests();
  for (const auto& queue : queues_) {
    errno = queue->get_error_number();
    if (errno != 0) {
      return make_system_error("cannot register with FUSE over io_uring; use -o transport=device");
    }
  }
  return {};
}

void RingTransport::join_threads() {
  if (supervisor_.joinable()) {
    supervisor_.request_stop();
    notify_supervisor();
    supervisor_.join();
  }
  for (const auto& queue : queues_) {
    queue->request_stop();
  }
  for (const auto& queue : queues_) {
    queue->join_thread();
  }
}

bool RingTransport::try_to_send_reply(std::string_view reply) {
  fuse_out_header header{};
  reply.copy(reinterpret_cast<char*>(&header), sizeof(header));
  RingEntry* entry = nullptr;
  {
    EntryShard& shard = get_shard(header.unique);
    const MutexLock lock(shard.mutex);
    const auto node = shard.entries.extract(header.unique);
    if (!node) {
      return false;
    }
    entry = node.mapped();
  }
  queues_[entry->get_queue_index()]->send_reply(*entry, reply);
  return true;
}

void RingTransport::wait_for_replies() const { wait_for_barriers(/*includes_all_queues=*/false); }

void RingTransport::wait_for_queued_requests() const {
  wait_for_barriers(/*includes_all_queues=*/true);
}

void RingTransport::fail_abandoned_requests(int device_descriptor, uint64_t file_node_id) const {
  static io_uring ring;
  static std::span<RingEntry> abandoned_entries;
  const bool is_first_call = ring.flags == 0;
  if (is_first_call) {
    if (io_uring_queue_init(64, &ring, IORING_SETUP_SQE128 | IORING_SETUP_SUBMIT_ALL) < 0) {
      return;
    }
    abandoned_entries = context_.entries->get_entries();
    for (size_t index = 0; index < queues_.size(); ++index) {
      if (RingEntry* entry = context_.entries->add_entry(index)) {
        entry->prepare_registration(ring, device_descriptor);
      }
    }
  } else if (file_node_id != 0) {  // See RingQueue::review_progress.
    cpu_set_t cpus;
    sched_getaffinity(0, sizeof(cpus), &cpus);
    for (size_t index = 0; index < queues_.size(); ++index) {
      pin_thread(0, static_cast<int>(index));
      send_retrieve_notification(device_descriptor, kFirstRetrievalId, file_node_id, {});
    }
    sched_setaffinity(0, sizeof(cpus), &cpus);
  }
  // The kernel rejects the commit of an answered request. An exiting worker can still receive one.
  for (RingEntry& entry : abandoned_entries) {
    if (is_first_call ? entry.has_received_request() : entry.has_new_request()) {
      entry.set_error(ENOTCONN);
      entry.prepare_commit(ring, device_descriptor);
    }
  }
  // Callers can repeat their requests without end.
  io_uring_cqe* completion = nullptr;
  for (int count = 0;
       io_uring_submit(&ring) >= 0 && count < 10'000 && io_uring_peek_cqe(&ring, &completion) == 0;
       ++count) {
    if (completion->res == 0) {
      auto* const entry = static_cast<RingEntry*>(io_uring_cqe_get_data(completion));
      entry->set_error(ENOTCONN);
      entry->prepare_commit(ring, device_descriptor);
    }
    io_uring_cqe_seen(&ring, completion);
  }
}

RingTransport::EntryShard& RingTransport::get_shard(uint64_t request_id) {
  return shards_[request_id / 2 % shards_.size()];  // All ids are even.
}

// Unlike on the device, a NOTIFY_REPLY needs a reply to free its entry.
void RingTransport::dispatch_request(RingEntry& entry) {
  const fuse_in_header header = entry.get_request_header();
  char* const request = entry.take_request();
  if (header.opcode == FUSE_NOTIFY_REPLY) {
    options_.dispatch_request(entry.get_queue_index(), request);
  } else if (header.opcode != FUSE_STATFS ||
             tgkill(getpid(), static_cast<pid_t>(header.pid), 0) != 0) {
    {
      EntryShard& shard = get_shard(header.unique);
      const MutexLock lock(shard.mutex);
      shard.entries.emplace(header.unique, &entry);
    }
    options_.dispatch_request(entry.get_queue_index(), request);
    return;
  }
  const fuse_out_header reply{sizeof(reply), -ECANCELED, header.unique};
  queues_[entry.get_queue_index()]->send_reply(
      entry, {reinterpret_cast<const char*>(&reply), sizeof(reply)});
}

void RingTransport::wait_for_barriers(bool includes_all_queues) const {
  std::vector<std::pair<const RingQueue*, uint64_t>> barriers;
  for (const auto& queue : queues_) {
    if (includes_all_queues || queue->has_unwritten_replies()) {
      barriers.emplace_back(queue.get(), queue->start_barrier());
    }
  }
  for (const auto& [queue, barrier_id] : barriers) {
    queue->wait_for_barrier(barrier_id);
  }
}

void RingTransport::notify_supervisor() {
  ++activation_count_;
  activation_count_.notify_one();
}

// The request for a queue with a backlog is a STATFS. It can itself join that backlog, so each has
// its own thread.
void RingTransport::run_supervisor(const std::stop_token& stop_token) {
  struct Sender {
    std::atomic<bool> is_done = false;
    std::optional<std::jthread> thread;
  };
  set_thread_name("fuse-supervisor");
  std::list<Sender> senders;
  for (uint32_t count = activation_count_; !stop_token.stop_requested() || !senders.empty();
       count = activation_count_) {
    bool is_active = false;
    for (size_t index = 0; index < queues_.size(); ++index) {
      if (!queues_[index]->is_active()) {
        continue;
      }
      is_active = true;
      if (queues_[index]->review_progress()) {
        Sender& sender = senders.emplace_back();
        sender.thread = try_start_thread([this, index, &sender](const auto&) {
          pin_thread(0, static_cast<int>(index));
          struct statfs ignored{};
          fstatfs(options_.open_root().get(), &ignored);
          sender.is_done = true;
        });
      }
    }
    senders.remove_if([](const Sender& sender) { return sender.is_done || !sender.thread; });
    if (is_active || !senders.empty() || stop_token.stop_requested()) {
      std::this_thread::sleep_for(RingQueue::kReviewInterval);
    } else {
      activation_count_.wait(count);
    }
  }
}

}  // namespace epochfs::fuse
