#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <filesystem>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/check.h"
#include "net/certificate_authority.h"
#include "net/link_conditions.h"
#include "net/network_node.h"
#include "proto/message.pb.h"
#include "support/temporary_directory.h"

namespace epochfs::net {

// Long enough never to expire in a correct run.
inline constexpr Duration kTestTimeout = std::chrono::seconds(60);

template <typename T>
T get_value(Result<T> result) {
  CHECK(result.has_value(), "{}", result.error().message);
  return *std::move(result);
}

proto::Message make_payload_message(uint64_t request_id, std::string payload = {});
const std::string& get_payload(const proto::Message& message);
std::string generate_random_bytes(size_t size_bytes, uint64_t seed = 1);

template <typename T>
class BlockingQueue {
 public:
  void push_value(T value) {
    const std::scoped_lock lock(mutex_);
    values_.push_back(std::move(value));
    value_added_.notify_all();
  }

  T wait_for_value() {
    std::unique_lock lock(mutex_);
    CHECK(value_added_.wait_for(lock, kTestTimeout, [this] { return !values_.empty(); }));
    T value = std::move(values_.front());
    values_.pop_front();
    return value;
  }

  size_t get_size() const {
    const std::scoped_lock lock(mutex_);
    return values_.size();
  }

 private:
  mutable std::mutex mutex_;
  std::condition_variable value_added_;
  std::deque<T> values_;
};

// A connection that the test's thread drives.
struct TestEndpoint {
  TestEndpoint(ThreadedRuntime& runtime, std::unique_ptr<Connection> connection);

  void send_message(proto::Message message);
  void close_connection();
  proto::Credential get_peer_credential();

  ThreadedRuntime& runtime;
  std::unique_ptr<Connection> connection;
  BlockingQueue<proto::Message> messages;
  BlockingQueue<Error> errors;
};

// A listening node with the runtime of service 0.
class TestNode {
 public:
  explicit TestNode(const NetworkNodeOptions& options);
  ~TestNode() { node_->stop(); }

  // Creates a runtime whose connections wait_for_connection returns.
  ThreadedRuntime& add_service(uint32_t service_id);
  TestEndpoint& connect(const ConnectOptions& options);
  TestEndpoint& wait_for_connection() { return *accepted_.wait_for_value(); }

  NetworkNode& get_node() { return *node_; }
  ThreadedRuntime& get_runtime() { return runtime_; }
  ConnectOptions get_connect_options() const;

 private:
  TestEndpoint& add_endpoint(ThreadedRuntime& runtime, std::unique_ptr<Connection> connection);

  std::unique_ptr<NetworkNode> node_;
  std::mutex endpoints_mutex_;
  std::deque<TestEndpoint> endpoints_;
  BlockingQueue<TestEndpoint*> accepted_;
  ThreadedRuntime& runtime_;
};

// A certificate authority in a temporary directory.
class TestNetwork {
 public:
  TestNetwork();

  // Issues a credential for a node that listens on a free loopback port.
  NetworkNodeOptions make_node_options(const std::string& name, proto::Role role) const;
  // Like make_node_options, for a node behind the file that create_link_conditions writes.
  NetworkNodeOptions make_emulated_node_options(const std::string& name, proto::Role role) const;
  LinkConditions create_link_conditions(const LinkTopology& topology) const;

  const TemporaryDirectory temporary_directory;
  const std::filesystem::path directory = temporary_directory.get_path();
  const CertificateAuthority authority;
};

}  // namespace epochfs::net
