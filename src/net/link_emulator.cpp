#include "net/link_emulator.h"

#include <boost/asio/steady_timer.hpp>

#include "net/link_path.h"
#include "net/link_relay.h"
#include "net/tcp.h"

namespace epochfs::net {
namespace {

void run_after_delay(const asio::any_io_executor& executor, Duration delay, Task task) {
  const auto timer = std::make_shared<asio::steady_timer>(executor, delay);
  timer->async_wait([timer, task = std::move(task)](boost::system::error_code) { task(); });
}

void close_when_healed(const asio::any_io_executor& executor, const LinkPath& path,
                       const std::shared_ptr<ByteStream>& stream) {
  if (path.is_partitioned()) {
    run_after_delay(executor, LinkPath::kPartitionPollInterval,
                    [=] { close_when_healed(executor, path, stream); });
  } else {
    stream->close();
  }
}

// A stream within one site or the datacenter. Only a partition affects it.
class PartitionableStream final : public ByteStream {
 public:
  PartitionableStream(std::unique_ptr<ByteStream> stream, LinkPath path,
                      asio::any_io_executor executor)
      : stream_(std::move(stream)), path_(std::move(path)), executor_(std::move(executor)) {}

  Result<size_t> read_bytes(std::span<char> buffer) override {
    return path_.is_partitioned() ? 0 : stream_->read_bytes(buffer);
  }

  Result<size_t> write_bytes(std::string_view bytes) override {
    return path_.is_partitioned() ? 0 : stream_->write_bytes(bytes);
  }

  void wait_until_ready(IoDirection direction, Task task) override {
    if (path_.is_partitioned()) {
      run_after_delay(executor_, LinkPath::kPartitionPollInterval, std::move(task));
    } else {
      stream_->wait_until_ready(direction, std::move(task));
    }
  }

  Result<void> set_executor(const asio::any_io_executor& executor) override {
    executor_ = executor;
    return stream_->set_executor(executor);
  }

  void close() override { close_when_healed(executor_, path_, std::move(stream_)); }

 private:
  std::unique_ptr<ByteStream> stream_;
  const LinkPath path_;
  asio::any_io_executor executor_;
};

struct EmulatedConnect {
  LinkPath path;
  asio::any_io_executor relay_executor;
  asio::any_io_executor strand;
  std::string address;
  IoDeadline deadline;
  StreamHandler handler;
};

Result<std::unique_ptr<ByteStream>> wrap_stream(const EmulatedConnect& request,
                                                std::unique_ptr<ByteStream> stream) {
  if (request.path.outgoing.hops.empty()) {
    return std::make_unique<PartitionableStream>(std::move(stream), request.path, request.strand);
  }
  return start_link_relay(std::move(stream), request.path, request.relay_executor, request.strand);
}

void connect_when_healed(const EmulatedConnect& request) {
  if (!request.path.is_partitioned()) {
    connect_tcp_stream(
        request.strand, request.address, request.deadline,
        [request](Result<std::unique_ptr<ByteStream>> stream) {
          request.handler(stream ? wrap_stream(request, std::move(*stream)) : std::move(stream));
        });
  } else if (std::chrono::steady_clock::now() < request.deadline) {
    run_after_delay(request.strand, LinkPath::kPartitionPollInterval,
                    [request] { connect_when_healed(request); });
  } else {
    request.handler(make_error(std::errc::timed_out, "cannot connect: timed out"));
  }
}

}  // namespace

Result<StreamConnector> make_emulating_connector(LinkConditions conditions, std::string node_name,
                                                 asio::io_context& relay_context) {
  RETURN_IF_ERROR(conditions.find_path(node_name, ""));
  return [conditions = std::move(conditions), node_name = std::move(node_name), &relay_context](
             const asio::any_io_executor& strand, const std::string& address, IoDeadline deadline,
             StreamHandler handler) {
    const EmulatedConnect request{*conditions.find_path(node_name, address),
                                  relay_context.get_executor(),
                                  strand,
                                  address,
                                  deadline,
                                  std::move(handler)};
    // TCP's own handshake takes one round trip.
    run_after_delay(strand, 2 * request.path.outgoing.get_delay(),
                    [request] { connect_when_healed(request); });
  };
}

}  // namespace epochfs::net
