#include "net/test_network.h"

#include <algorithm>
#include <random>

#include "proto/message.pb.h"

namespace epochfs::net {
namespace {

constexpr std::string_view kLinkConditionsFileName = "links";

}  // namespace

proto::Message make_payload_message(uint64_t request_id, std::string payload) {
  proto::Message message;
  message.set_request_id(request_id);
  message.mutable_commit_request()->set_change_set(std::move(payload));
  return message;
}

const std::string& get_payload(const proto::Message& message) {
  return message.commit_request().change_set();
}

std::string generate_random_bytes(size_t size_bytes, uint64_t seed) {
  std::string bytes(size_bytes, '\0');
  std::mt19937_64 generator(seed);
  std::ranges::generate(bytes, [&] { return static_cast<char>(generator()); });
  return bytes;
}

TestEndpoint::TestEndpoint(ThreadedRuntime& runtime, std::unique_ptr<Connection> connection)
    : runtime(runtime), connection(std::move(connection)) {
  this->connection->set_handlers({
      .on_message = [this](proto::Message message) { messages.push_value(std::move(message)); },
      .on_closed = [this](const Error& error) { errors.push_value(error); },
  });
}

void TestEndpoint::send_message(proto::Message message) {
  runtime.run_serialized([&] { connection->send_message(std::move(message)); });
}

void TestEndpoint::close_connection() {
  runtime.run_serialized([&] { connection.reset(); });
}

proto::Credential TestEndpoint::get_peer_credential() {
  proto::Credential credential;
  runtime.run_serialized([&] { credential = connection->get_peer_credential(); });
  return credential;
}

TestNode::TestNode(const NetworkNodeOptions& options)
    : node_(get_value(NetworkNode::create(options))), runtime_(add_service(0)) {}

ThreadedRuntime& TestNode::add_service(uint32_t service_id) {
  ThreadedRuntime& runtime = node_->create_runtime(service_id);
  runtime.run_serialized([&] {
    runtime.set_accept_handler([this, &runtime](std::unique_ptr<Connection> connection) {
      accepted_.push_value(&add_endpoint(runtime, std::move(connection)));
    });
  });
  return runtime;
}

TestEndpoint& TestNode::connect(const ConnectOptions& options) {
  TestEndpoint* endpoint = nullptr;
  runtime_.run_serialized([&] { endpoint = &add_endpoint(runtime_, runtime_.connect(options)); });
  return *endpoint;
}

ConnectOptions TestNode::get_connect_options() const {
  return {.address = node_->get_listen_address(),
          .peer_role = node_->get_credential().role(),
          .idle_timeout = kTestTimeout};
}

TestEndpoint& TestNode::add_endpoint(ThreadedRuntime& runtime,
                                     std::unique_ptr<Connection> connection) {
  const std::scoped_lock lock(endpoints_mutex_);
  return endpoints_.emplace_back(runtime, std::move(connection));
}

TestNetwork::TestNetwork()
    : authority(get_value(CertificateAuthority::create(directory / "authority"))) {}

NetworkNodeOptions TestNetwork::make_node_options(const std::string& name, proto::Role role) const {
  proto::Credential credential;
  credential.set_name(name);
  credential.set_role(role);
  const std::filesystem::path path = directory / (name + ".pem");
  get_value(authority.issue_credential(credential, path));
  return {.credential_path = path, .listen_address = "127.0.0.1:0"};
}

NetworkNodeOptions TestNetwork::make_emulated_node_options(const std::string& name,
                                                           proto::Role role) const {
  NetworkNodeOptions options = make_node_options(name, role);
  options.link_conditions_path = directory / kLinkConditionsFileName;
  options.node_name = name;
  return options;
}

LinkConditions TestNetwork::create_link_conditions(const LinkTopology& topology) const {
  return get_value(LinkConditions::create(directory / kLinkConditionsFileName, topology));
}

}  // namespace epochfs::net
