#include "net/network_node.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <mutex>

#include "base/check.h"
#include "net/link_emulator.h"
#include "net/service_runtime.h"
#include "net/tcp.h"

namespace epochfs::net {
namespace {

constexpr auto kAcceptTimeout = std::chrono::seconds(10);

uint32_t choose_bulk_thread_count(const NetworkNodeOptions& options) {
  return options.bulk_thread_count != 0
             ? options.bulk_thread_count
             : std::clamp(std::thread::hardware_concurrency() / 2, 2U, 8U);
}

void log_refusal(const std::string& peer_address, const Error& error) {
  // Port probes and abandoned connection attempts end like this.
  const bool is_routine = error.code == std::errc::connection_reset ||
                          error.code == std::errc::broken_pipe ||
                          error.code == std::errc::timed_out;
  spdlog::log(is_routine ? spdlog::level::debug : spdlog::level::warn,
              "refused a connection from {}: {}", peer_address, error.message);
}

class AsioNetworkNode final : public NetworkNode {
 public:
  AsioNetworkNode(TlsContext tls_context, uint32_t bulk_thread_count)
      : resources_{std::move(tls_context), {"network", bulk_thread_count}, connect_tcp_stream} {}
  ~AsioNetworkNode() override { stop(); }

  Result<void> enable_link_emulation(const std::filesystem::path& path, const std::string& name) {
    ASSIGN_OR_RETURN(LinkConditions conditions, LinkConditions::open(path));
    link_threads_ = std::make_unique<IoThreads>("emulated-link", 1);
    ASSIGN_OR_RETURN(resources_.connect_stream,
                     make_emulating_connector(std::move(conditions), name, *link_threads_));
    return {};
  }

  Result<void> use_revocation_file(const std::filesystem::path& path) {
    return resources_.revocations.use_file(path);
  }

  void ignore_new_revocations() { resources_.revocations.ignore_new_revocations(); }

  Result<void> bind_listener(const std::string& address) {
    listener_ = std::make_unique<TcpListener>(
        resources_.bulk_threads, std::bind_front(&AsioNetworkNode::authenticate_stream, this));
    RETURN_IF_ERROR(listener_->bind_address(address));
    listen_address_ = listener_->get_bound_address();
    return {};
  }

  Result<void> start_listening() override { return listener_->start_listening(); }

  ThreadedRuntime& create_runtime(uint32_t service_id) override {
    const std::scoped_lock lock(runtimes_mutex_);
    CHECK(!is_stopped_ && !runtimes_.contains(service_id), "service_id={}", service_id);
    return runtimes_.try_emplace(service_id, service_id, resources_).first->second;
  }

  void stop() override {
    std::call_once(stop_flag_, [this] { stop_threads(); });
  }

  void add_revocations(const proto::CredentialRevocations& revocations) override {
    resources_.revocations.add_revocations(revocations);
  }

  Result<void> store_revocations() override { return resources_.revocations.store_revocations(); }

  const proto::Credential& get_credential() const override {
    return resources_.tls_context.credential;
  }

  std::string get_listen_address() const override { return listen_address_; }

 private:
  void authenticate_stream(std::unique_ptr<ByteStream> stream, const asio::any_io_executor& strand,
                           const std::string& peer_address) {
    start_accepting_handshake(
        resources_.tls_context, handshakes_,
        {std::move(stream), strand, std::chrono::steady_clock::now() + kAcceptTimeout,
         std::make_shared<TrafficCounters>(),
         std::bind_front(&AsioNetworkNode::route_stream, this, peer_address)});
  }

  void route_stream(const std::string& peer_address, Result<EstablishedStream> established) {
    if (!established) {
      log_refusal(peer_address, established.error());
      return;
    }
    if (const Result<void> result = resources_.revocations.check_peer(established->peer_credential);
        !result) {
      log_refusal(peer_address, result.error());
      refuse_stream(*established->stream, result.error().message);
      return;
    }
    const uint32_t service_id = established->hello.service_id();
    const std::scoped_lock lock(runtimes_mutex_);
    if (const auto entry = runtimes_.find(service_id); entry != runtimes_.end()) {
      entry->second.accept_stream(std::move(*established), peer_address);
    } else {
      refuse_stream(*established->stream,
                    fmt::format("service_id={} does not run on this node", service_id));
    }
  }

  void stop_threads() {
    {
      const std::scoped_lock lock(runtimes_mutex_);
      is_stopped_ = true;
    }
    std::vector<IoThreads*> contexts = {&resources_.bulk_threads};
    if (link_threads_) {
      contexts.push_back(link_threads_.get());
    }
    for (auto& [service_id, runtime] : runtimes_) {
      runtime.stop();
      contexts.push_back(&runtime.get_context());
    }
    std::ranges::for_each(contexts, &IoThreads::join_threads);
    listener_.reset();
    // This closes the sockets, because the pending handlers own them.
    std::ranges::for_each(contexts, &IoThreads::discard_handlers);
  }

  std::unique_ptr<IoThreads> link_threads_;
  NodeResources resources_;
  HandshakeQueue handshakes_;
  std::unique_ptr<TcpListener> listener_;
  std::string listen_address_;
  std::once_flag stop_flag_;

  std::mutex runtimes_mutex_;
  bool is_stopped_ = false;  // Once it is set, `runtimes_` is constant.
  std::map<uint32_t, ServiceRuntime> runtimes_;
};

}  // namespace

Result<std::unique_ptr<NetworkNode>> NetworkNode::create(const NetworkNodeOptions& options) {
  ASSIGN_OR_RETURN(TlsContext tls_context,
                   load_tls_context(options.credential_path, options.is_backup_test));
  auto node =
      std::make_unique<AsioNetworkNode>(std::move(tls_context), choose_bulk_thread_count(options));
  if (!options.revocation_path.empty()) {
    RETURN_IF_ERROR(node->use_revocation_file(options.revocation_path));
  }
  if (!options.adopts_revocations) {
    node->ignore_new_revocations();
  }
  if (!options.link_conditions_path.empty()) {
    RETURN_IF_ERROR(node->enable_link_emulation(options.link_conditions_path, options.node_name));
  }
  if (!options.listen_address.empty()) {
    RETURN_IF_ERROR(node->bind_listener(options.listen_address));
    if (!options.is_listening_deferred) {
      RETURN_IF_ERROR(node->start_listening());
    }
  }
  return node;
}

}  // namespace epochfs::net
