#include "net/service_runtime.h"

#include <openssl/rand.h>

#include <boost/asio/post.hpp>
#include <boost/asio/strand.hpp>

#include "base/check.h"
#include "net/clock.h"
#include "net/network_connection.h"

namespace epochfs::net {
namespace {

// Limit on the part of ConnectOptions::idle_timeout that connecting may take.
constexpr Duration kMaxConnectTimeout = std::chrono::seconds(30);

proto::ConnectionHello make_hello(const ConnectOptions& options,
                                  std::optional<uint64_t> cluster_id) {
  proto::ConnectionHello hello;
  hello.set_service_id(options.service_id);
  hello.set_is_bulk(options.is_bulk);
  hello.set_is_compressed(options.is_compressed);
  hello.set_idle_timeout_ms(options.idle_timeout / std::chrono::milliseconds(1));
  hello.set_cluster_id(cluster_id.value_or(0));
  hello.set_is_cluster_unknown(!cluster_id);
  return hello;
}

void establish_channel(NodeResources& resources, const ConnectOptions& options,
                       const proto::ConnectionHello& hello,
                       const std::shared_ptr<TrafficCounters>& counters,
                       const std::shared_ptr<Channel>& channel) {
  const asio::any_io_executor strand = asio::make_strand(resources.bulk_threads.get_executor());
  const IoDeadline deadline =
      std::chrono::steady_clock::now() + std::min(options.idle_timeout, kMaxConnectTimeout);
  const HandshakeHandler on_established =
      [channel, &revocations = resources.revocations](Result<EstablishedStream> established) {
        if (const Result<void> result =
                established ? revocations.check_peer(established->peer_credential) : Result<void>();
            !result) {
          established->stream->close();
          established = tl::unexpected(result.error());
        }
        channel->start_transfer(std::move(established));
      };
  resources.connect_stream(
      strand, options.address, deadline,
      [=, &context = resources.tls_context](Result<std::unique_ptr<ByteStream>> stream) {
        if (!stream) {
          on_established(tl::unexpected(std::move(stream.error())));
          return;
        }
        start_connecting_handshake(context,
                                   {std::move(*stream), strand, deadline, counters, on_established},
                                   options.address, options.peer_role, hello);
      });
}

}  // namespace

ServiceRuntime::ServiceRuntime(uint32_t service_id, NodeResources& resources)
    : service_id_(service_id),
      resources_(resources),
      loop_(fmt::format("runtime-{}", service_id)),
      timers_(loop_),
      background_pool_(fmt::format("background-{}", service_id)) {}

void ServiceRuntime::accept_stream(EstablishedStream established, std::string peer_address) {
  asio::post(loop_.get_context(), [this, established = std::move(established),
                                   peer_address = std::move(peer_address)]() mutable {
    loop_.run_callback(
        [&] { run_accept_handler(std::move(established), std::move(peer_address)); });
  });
}

void ServiceRuntime::run_accept_handler(EstablishedStream established, std::string peer_address) {
  if (!accept_handler_) {
    refuse_stream(*established.stream,
                  fmt::format("service_id={} accepts no connections", service_id_));
    return;
  }
  auto connection = std::make_unique<NetworkConnection>(
      *this, loop_, resources_.revocations, std::move(peer_address), established.peer_credential,
      established.counters);
  const std::shared_ptr<Channel> channel =
      connection->create_channel(resources_.bulk_threads, established.hello);
  channel->start_transfer(std::move(established));
  const AcceptHandler handler = accept_handler_;  // The handler may replace itself.
  handler(std::move(connection));
}

void ServiceRuntime::stop() {
  loop_.stop();
  background_pool_.join_threads();
  loop_.run_serialized([this] {
    timers_.cancel_all_timers();
    accept_handler_ = nullptr;
  });
}

void ServiceRuntime::run_serialized(absl::FunctionRef<void()> function) {
  loop_.run_serialized(function);
}

void ServiceRuntime::start_polling(Duration duration) {
  get_context().poll_until(std::chrono::steady_clock::now() + duration);
}

TimePoint ServiceRuntime::get_time() const { return get_boot_time(); }

int64_t ServiceRuntime::get_wall_time_ns() const {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

uint64_t ServiceRuntime::generate_random_number() {
  uint64_t number = 0;
  CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&number), sizeof(number)) == 1);
  return number;
}

Runtime::TimerId ServiceRuntime::start_timer(Duration delay, Task task) {
  return timers_.start_timer(delay, std::move(task));
}

void ServiceRuntime::run_in_background(Task work, Task on_done) {
  // The worker runs `on_done` itself, which saves the wake-up of the loop's thread. What the two
  // functions captured is destroyed under the mutex.
  Task job = [this, work = std::move(work), on_done = std::move(on_done)]() mutable {
    work();
    loop_.run_serialized([&] {
      work = nullptr;
      const Task completion = std::exchange(on_done, nullptr);
      if (completion && loop_.check_is_running()) {
        completion();
      }
    });
  };
  loop_.run_after_unlock(
      [this, job = std::move(job)]() mutable { background_pool_.submit_job(std::move(job)); });
}

std::unique_ptr<Connection> ServiceRuntime::connect(const ConnectOptions& options) {
  const auto counters = std::make_shared<TrafficCounters>();
  auto connection = std::make_unique<NetworkConnection>(
      *this, loop_, resources_.revocations, options.address, proto::Credential(), counters);
  if (loop_.check_is_running()) {
    const proto::ConnectionHello hello = make_hello(options, cluster_id_);
    establish_channel(resources_, options, hello, counters,
                      connection->create_channel(resources_.bulk_threads, hello));
  }
  return connection;
}

}  // namespace epochfs::net
