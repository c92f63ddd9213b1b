// Opens sessions that hold many lease ranges on the root shard, for bench/lease_failover.py.
//
// It prints the number of granted ranges once all are held. From then on each session keeps
// requesting a lease at a random key among its ranges. For each line on standard input it prints
// the longest duration of those requests since the previous line, in seconds.

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <future>
#include <iostream>
#include <memory>
#include <string>
#include <vector>

#include "base/check.h"
#include "base/descriptor_limit.h"
#include "client/link/session_opener.h"
#include "config/cluster_config.h"
#include "model/key.h"
#include "model/limits.h"
#include "net/network_node.h"
#include "proto/message.pb.h"

namespace epochfs {
namespace {

constexpr uint64_t kRangesPerRequest = 8192;
constexpr Duration kRenewalInterval = std::chrono::seconds(2);
constexpr Duration kProbeInterval = std::chrono::milliseconds(500);

// One session that speaks the protocol directly, so that it needs no memory for its leases. Its
// blocking methods must not be called from a task.
class LeaseHolder {
 public:
  LeaseHolder(net::ThreadedRuntime& runtime, const client::ClientOptions& options)
      : runtime_(runtime), renewal_timer_(runtime), probe_timer_(runtime) {
    std::promise<void> completion;
    std::unique_ptr<client::SessionOpener> opener;
    runtime.run_serialized([&] {
      opener = std::make_unique<client::SessionOpener>(
          runtime, options, proto::ClusterMap(),
          [&](client::OpenedSession session) {
            session_ = std::move(session);
            renew_session();
            completion.set_value();
          },
          nullptr, nullptr);
    });
    completion.get_future().wait();
    runtime.run_serialized([&] { opener.reset(); });  // Also waits until the callback has returned.
  }

  // Allocates at least `id_count` consecutive inode ids, and ends the session to free their lease.
  InodeId allocate_ids(uint64_t id_count) {
    proto::AcquireRequest request;
    request.set_fresh_inode_count(kMaxFreshInodeCount);
    const InodeId first_id = acquire_leases(request).first_fresh_inode_id();
    for (uint64_t count = kMaxFreshInodeCount; count < id_count; count += kMaxFreshInodeCount) {
      CHECK(acquire_leases(request).first_fresh_inode_id() == first_id + count);
    }
    proto::Message close;
    close.mutable_close_session()->set_session_id(session_.session_id);
    call_server(close);

    return first_id;
  }

  // Leases every second id from `first_id` on. Returns the number of granted ranges.
  uint64_t acquire_ranges(InodeId first_id, uint64_t range_count) {
    first_id_ = first_id;
    range_count_ = range_count;
    uint64_t granted_count = 0;
    for (uint64_t index = 0; index < range_count;) {
      proto::AcquireRequest request;
      for (const uint64_t end = std::min(range_count, index + kRangesPerRequest); index < end;
           ++index) {
        *request.add_required() =
            make_lease(make_object_range(first_id + (2 * index)), proto::LEASE_MODE_SHARED);
      }
      granted_count += acquire_leases(request).leases_size();
    }
    return granted_count;
  }

  // These two must be called from a task.
  void schedule_probe() {
    const Duration delay(runtime_.generate_random_number() % (2 * kProbeInterval).count());
    probe_timer_.start_once(delay, [this] { send_probe(); });
  }
  // Includes a request that is still outstanding.
  Duration take_max_probe_duration() {
    const Duration pending =
        probe_timer_.is_pending() ? Duration() : runtime_.get_time() - probe_time_;
    return std::max(std::exchange(max_probe_duration_, {}), pending);
  }

 private:
  [[nodiscard]] proto::Message make_message(const proto::AcquireRequest& request) const {
    proto::Message message;
    message.mutable_shard_request()->set_session_id(session_.session_id);
    *message.mutable_shard_request()->mutable_acquire() = request;
    return message;
  }

  proto::Message call_server(const proto::Message& request) {
    const auto reply = std::make_shared<std::promise<proto::Message>>();
    runtime_.run_serialized([&] {
      session_.link->send_request(
          request, client::Channel::kControl,
          [reply](proto::Message message) { reply->set_value(std::move(message)); });
    });
    return reply->get_future().get();
  }

  proto::AcquireReply acquire_leases(const proto::AcquireRequest& request) {
    const proto::Message reply = call_server(make_message(request));
    CHECK(reply.shard_reply().has_acquire(), "unexpected reply {}", reply.ShortDebugString());
    return reply.shard_reply().acquire();
  }

  void renew_session() {
    proto::Message request;
    request.mutable_renew_session()->set_session_id(session_.session_id);
    session_.link->send_request(
        std::move(request), client::Channel::kControl, [this](const proto::Message& reply) {
          if (reply.session_state().phase() == proto::SESSION_PHASE_ACTIVE) {
            renewal_timer_.start_once(kRenewalInterval, [this] { renew_session(); });
          }
        });
  }

  // The key lies between two ranges, so the grant reads and writes the shard's lease table.
  void send_probe() {
    const InodeId inode_id =
        first_id_ + (2 * (runtime_.generate_random_number() % range_count_)) + 1;
    proto::AcquireRequest request;
    *request.add_required() =
        make_lease(make_key_range(inode_id, kStatusPosition), proto::LEASE_MODE_SHARED);
    probe_time_ = runtime_.get_time();
    session_.link->send_request(
        make_message(request), client::Channel::kControl, [this](const proto::Message& reply) {
          CHECK(reply.shard_reply().acquire().leases_size() == 1, "unexpected reply {}",
                reply.ShortDebugString());
          max_probe_duration_ = std::max(max_probe_duration_, runtime_.get_time() - probe_time_);
          schedule_probe();
        });
  }

  net::ThreadedRuntime& runtime_;
  client::OpenedSession session_;
  Timer renewal_timer_;
  Timer probe_timer_;
  InodeId first_id_ = 0;
  uint64_t range_count_ = 0;
  TimePoint probe_time_;
  Duration max_probe_duration_{};
};

struct Arguments {
  std::filesystem::path cluster_directory;
  uint64_t session_count = 1;
  uint64_t range_count = 1;
  bool are_ranges_shared = false;
};

[[noreturn]] void run_holders(const Arguments& arguments) {
  const auto config = config::load_cluster_config(arguments.cluster_directory / "cluster.toml");
  CHECK(config.has_value(), "{}", config.error().message);
  const auto node = net::NetworkNode::create(
      {.credential_path = arguments.cluster_directory / "credentials" / "admin.pem"});
  CHECK(node.has_value(), "{}", node.error().message);
  net::ThreadedRuntime& runtime = (*node)->create_runtime(0);
  const auto& addresses = config->cluster_map.server_addresses();
  const client::ClientOptions options{.server_addresses = {addresses.begin(), addresses.end()},
                                      .client_name = "lease_holders",
                                      .home_shard_id = kRootShardId};

  const uint64_t ranges_per_session =
      (arguments.range_count + arguments.session_count - 1) / arguments.session_count;
  const uint64_t stride = arguments.are_ranges_shared ? 0 : 2 * ranges_per_session;
  LeaseHolder allocator(runtime, options);
  const InodeId first_id =
      allocator.allocate_ids((stride * arguments.session_count) + (2 * ranges_per_session));
  std::vector<std::unique_ptr<LeaseHolder>> holders;
  uint64_t granted_count = 0;
  for (uint64_t index = 0; index < arguments.session_count; ++index) {
    holders.push_back(std::make_unique<LeaseHolder>(runtime, options));
    granted_count +=
        holders.back()->acquire_ranges(first_id + (index * stride), ranges_per_session);
  }
  runtime.run_serialized([&] { std::ranges::for_each(holders, &LeaseHolder::schedule_probe); });
  std::cout << granted_count << '\n' << std::flush;

  for (std::string line; std::getline(std::cin, line);) {
    Duration max_duration{};
    runtime.run_serialized([&] {
      for (const auto& holder : holders) {
        max_duration = std::max(max_duration, holder->take_max_probe_duration());
      }
    });
    std::cout << std::chrono::duration<double>(max_duration).count() << '\n' << std::flush;
  }
  std::_Exit(EXIT_SUCCESS);  // The sessions expire.
}

}  // namespace
}  // namespace epochfs

int main(int argument_count, char** argument_values) {
  epochfs::Arguments arguments;
  CLI::App application("Holds many lease ranges on the root shard of a local cluster");
  application.add_option("DIR", arguments.cluster_directory, "The cluster's directory")->required();
  application.add_option("--sessions", arguments.session_count)->check(CLI::PositiveNumber);
  application.add_option("--ranges", arguments.range_count, "Of all sessions together")
      ->check(CLI::PositiveNumber);
  application.add_flag("--shared", arguments.are_ranges_shared,
                       "All sessions hold the same ranges");
  CLI11_PARSE(application, argument_count, argument_values);
  spdlog::set_level(spdlog::level::off);
  epochfs::raise_descriptor_limit();
  epochfs::run_holders(arguments);
}
