#include <gmock/gmock.h>

#include <thread>

#include "base/probe.h"
#include "net/test_network.h"
#include "proto/message.pb.h"

namespace epochfs::net {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

// The parameter is ConnectOptions::is_bulk.
class ConnectionTest : public testing::TestWithParam<bool> {
 protected:
  ConnectionTest() { options.is_bulk = GetParam(); }

  TestNetwork network;
  TestNode server{network.make_node_options("server", proto::ROLE_SERVER)};
  TestNode client{network.make_node_options("client", proto::ROLE_CLIENT)};
  ConnectOptions options = server.get_connect_options();
};

INSTANTIATE_TEST_SUITE_P(, ConnectionTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Bulk" : "Control"; });

TEST_P(ConnectionTest, MessagesOfAllSizesArriveInOrderInBothDirections) {
  const std::vector<size_t> sizes = {0, 1, 16 * kKiB, 3, 300 * kKiB, 9 * kMiB, 5, 256 * kKiB};
  TestEndpoint& outgoing = client.connect(options);
  const auto send_messages = [&](TestEndpoint& endpoint) {
    for (const size_t size_bytes : sizes) {
      endpoint.send_message(make_payload_message(size_bytes, generate_random_bytes(size_bytes)));
    }
  };
  send_messages(outgoing);
  TestEndpoint& incoming = server.wait_for_connection();
  send_messages(incoming);

  for (TestEndpoint* endpoint : {&incoming, &outgoing}) {
    for (const size_t size_bytes : sizes) {
      const proto::Message message = endpoint->messages.wait_for_value();
      ASSERT_EQ(message.request_id(), size_bytes);
      ASSERT_TRUE(get_payload(message) == generate_random_bytes(size_bytes));
    }
  }
  EXPECT_EQ(incoming.get_peer_credential().name(), "client");
  EXPECT_EQ(outgoing.get_peer_credential().name(), "server");
}

TEST_P(ConnectionTest, MessagesFromConcurrentThreadsArriveInSerializationOrder) {
  TestEndpoint& outgoing = client.connect(options);
  TestEndpoint& incoming = server.wait_for_connection();
  uint64_t last_request_id = 0;
  const auto send_messages = [&] {
    for (int index = 0; index < 2000; ++index) {
      outgoing.runtime.run_serialized([&] {
        outgoing.connection->send_message(
            make_payload_message(++last_request_id, std::string(index, 'a')));
      });
    }
  };
  std::vector<std::jthread> threads(4);
  std::ranges::generate(threads, [&] { return std::jthread(send_messages); });
  for (uint64_t expected = 1; expected <= 8000; ++expected) {
    ASSERT_EQ(incoming.messages.wait_for_value().request_id(), expected);
  }
}

TEST_P(ConnectionTest, CompressionAppliesInBothDirections) {
  options.is_compressed = true;
  TestEndpoint& outgoing = client.connect(options);
  outgoing.send_message(make_payload_message(1, std::string(kMiB, 'a')));
  TestEndpoint& incoming = server.wait_for_connection();
  incoming.send_message(incoming.messages.wait_for_value());

  EXPECT_TRUE(get_payload(outgoing.messages.wait_for_value()) == std::string(kMiB, 'a'));
  EXPECT_THAT(outgoing.connection->get_received_bytes(),
              testing::AllOf(testing::Gt(0), testing::Lt(4 * kKiB)));
  EXPECT_LT(outgoing.connection->get_sent_bytes(), 4 * kKiB);
}

TEST_P(ConnectionTest, ConnectionReachesTheRuntimeOfItsService) {
  const ThreadedRuntime& runtime = server.add_service(7);
  options.service_id = 7;
  client.connect(options);
  EXPECT_EQ(&server.wait_for_connection().runtime, &runtime);
}

TEST_P(ConnectionTest, UnknownServiceIsRefusedWithAReason) {
  options.service_id = 7;
  TestEndpoint& outgoing = client.connect(options);
  outgoing.send_message({});
  const Error error = outgoing.errors.wait_for_value();
  EXPECT_EQ(error.code, std::errc::connection_refused);
  EXPECT_THAT(error.message, HasSubstr("service_id=7 does not run on this node"));
}

TEST_P(ConnectionTest, DeferredListenerRefusesWithoutAHandshakeUntilItStarts) {
  NetworkNodeOptions node_options = network.make_node_options("deferred", proto::ROLE_SERVER);
  node_options.is_listening_deferred = true;
  TestNode deferred(node_options);
  options.address = deferred.get_node().get_listen_address();
  EXPECT_THAT(client.connect(options).errors.wait_for_value().message, HasSubstr("cannot connect"));

  ASSERT_TRUE(deferred.get_node().start_listening());
  client.connect(options).send_message(make_payload_message(5));
  EXPECT_EQ(deferred.wait_for_connection().messages.wait_for_value().request_id(), 5);
}

TEST_P(ConnectionTest, PeerWithAnotherRoleIsRejected) {
  options.peer_role = proto::ROLE_EDGE;
  EXPECT_THAT(client.connect(options).errors.wait_for_value().message,
              HasSubstr("has role ROLE_SERVER; expected ROLE_EDGE"));
}

TEST_P(ConnectionTest, RevokedServerLosesItsConnectionsAndGetsNoNewOne) {
  TestNode other(network.make_node_options("other", proto::ROLE_SERVER));
  ConnectOptions reverse_options = options;
  reverse_options.address = other.get_node().get_listen_address();
  TestEndpoint& outgoing = other.connect(options);
  outgoing.send_message({});
  TestEndpoint& incoming = server.wait_for_connection();
  incoming.messages.wait_for_value();

  proto::CredentialRevocations revocations;
  revocations.add_credential_ids(other.get_node().get_credential().credential_id());
  server.get_node().add_revocations(revocations);

  outgoing.send_message({});
  EXPECT_THAT(incoming.errors.wait_for_value().message, HasSubstr("is revoked"));
  EXPECT_THAT(other.connect(options).errors.wait_for_value().message, HasSubstr("is revoked"));
  EXPECT_THAT(server.connect(reverse_options).errors.wait_for_value().message,
              HasSubstr("is revoked"));
}

TEST_P(ConnectionTest, ResumedSessionHasTheCredentialAndBypassesNoRevocation) {
  TestNode other(network.make_node_options("other", proto::ROLE_SERVER));
  const auto& resumption_count = get_probe_counter("net.session_resumed");  // Counts both sides.
  const uint64_t initial_count = resumption_count;
  for (uint64_t index = 0; index < 3; ++index) {
    TestEndpoint& outgoing = other.connect(options);
    TestEndpoint& incoming = server.wait_for_connection();
    incoming.send_message({});
    outgoing.messages.wait_for_value();
    EXPECT_EQ(resumption_count, initial_count + (2 * index));
    EXPECT_EQ(incoming.get_peer_credential().name(), "other");
    EXPECT_EQ(outgoing.get_peer_credential().name(), "server");
    outgoing.close_connection();
    incoming.errors.wait_for_value();
  }

  proto::CredentialRevocations revocations;
  revocations.add_credential_ids(other.get_node().get_credential().credential_id());
  server.get_node().add_revocations(revocations);
  EXPECT_THAT(other.connect(options).errors.wait_for_value().message, HasSubstr("is revoked"));
  EXPECT_EQ(resumption_count, initial_count + 6);
}

TEST_P(ConnectionTest, PeerOfAnotherAuthorityIsRejected) {
  const TestNetwork other_network;
  TestNode other_client(other_network.make_node_options("client", proto::ROLE_CLIENT));
  EXPECT_EQ(other_client.connect(options).errors.wait_for_value().code,
            std::errc::permission_denied);
}

TEST_P(ConnectionTest, BackupTestConnectsOnlyToItself) {
  const auto make_test_options = [&](const std::string& name, proto::Role role) {
    NetworkNodeOptions node_options = network.make_node_options(name, role);
    node_options.is_backup_test = true;
    return node_options;
  };
  TestNode test_client(make_test_options("test-client", proto::ROLE_CLIENT));
  TestNode test_server(make_test_options("test-server", proto::ROLE_SERVER));

  EXPECT_THAT(test_client.connect(options).errors.wait_for_value().message,
              testing::HasSubstr("only the connecting process"));
  options.address = test_server.get_connect_options().address;
  EXPECT_THAT(client.connect(options).errors.wait_for_value().message,
              testing::HasSubstr("only the listening process"));
  // The second connection resumes the TLS session.
  for (const uint64_t request_id : {1, 2}) {
    TestEndpoint& outgoing = test_client.connect(options);
    test_server.wait_for_connection().send_message(make_payload_message(request_id));
    EXPECT_EQ(outgoing.messages.wait_for_value().request_id(), request_id);
  }
}

TEST_P(ConnectionTest, MalformedAddressIsReportedThroughTheHandler) {
  for (const char* address : {"", "127.0.0.1", "127.0.0.1:65536", ":1"}) {
    options.address = address;
    EXPECT_EQ(client.connect(options).errors.wait_for_value().code, std::errc::invalid_argument);
  }
}

TEST_P(ConnectionTest, HostNameIsResolved) {
  options.address = "localhost" + options.address.substr(options.address.find(':'));
  client.connect(options).send_message(make_payload_message(5));
  EXPECT_EQ(server.wait_for_connection().messages.wait_for_value().request_id(), 5);
}

TEST_P(ConnectionTest, StoppingANodeClosesItsSockets) {
  TestEndpoint& outgoing = client.connect(options);
  TestEndpoint& incoming = server.wait_for_connection();
  server.get_node().stop();
  EXPECT_EQ(outgoing.errors.wait_for_value().code, std::errc::connection_reset);
  EXPECT_EQ(incoming.errors.get_size(), 0);
}

TEST_P(ConnectionTest, NodesStopCleanlyDuringHandshakesAndTransfers) {
  for (int index = 0; index < 50; ++index) {
    client.connect(options).send_message(make_payload_message(1, std::string(kMiB, 'a')));
  }
  EXPECT_EQ(server.wait_for_connection().messages.wait_for_value().request_id(), 1);
}

TEST_P(ConnectionTest, HandlerThatDestroysItsConnectionReceivesNothingFurther) {
  TestEndpoint& outgoing = client.connect(options);
  TestEndpoint& incoming = server.wait_for_connection();
  incoming.runtime.run_serialized([&] {
    incoming.connection->set_handlers({.on_message = [&](proto::Message message) {
      incoming.connection.reset();
      incoming.messages.push_value(std::move(message));
    }});
  });
  outgoing.runtime.run_serialized([&] {
    outgoing.connection->send_message({});
    outgoing.connection->send_message({});
  });
  EXPECT_EQ(outgoing.errors.wait_for_value().code, std::errc::connection_reset);
  server.get_node().stop();
  EXPECT_EQ(incoming.messages.get_size(), 1);
}

TEST_P(ConnectionTest, OversizedOutgoingMessageClosesTheConnection) {
  TestEndpoint& outgoing = client.connect(options);
  outgoing.send_message(make_payload_message(1, std::string(kMaxMessageBytes, 'a')));
  EXPECT_EQ(outgoing.errors.wait_for_value().code, std::errc::message_size);
}

TEST_P(ConnectionTest, KeepalivesOutlastTheIdleTimeout) {
  options.idle_timeout = 1s;
  TestEndpoint& outgoing = client.connect(options);
  TestEndpoint& incoming = server.wait_for_connection();
  std::this_thread::sleep_for(2s);
  outgoing.send_message(make_payload_message(5));
  EXPECT_EQ(incoming.messages.wait_for_value().request_id(), 5);
}

TEST_P(ConnectionTest, BusyRuntimeBoundsTheBytesReadAhead) {
  constexpr uint64_t kMessageCount = 64;
  TestEndpoint& outgoing = client.connect(options);
  TestEndpoint& incoming = server.wait_for_connection();
  incoming.runtime.run_serialized([&] {
    for (uint64_t index = 0; index < kMessageCount; ++index) {
      outgoing.send_message(make_payload_message(index, std::string(kMiB, 'a')));
    }
    std::this_thread::sleep_for(500ms);
    EXPECT_LT(incoming.connection->get_received_bytes(), 6 * kMiB);
  });
  for (uint64_t expected = 0; expected < kMessageCount; ++expected) {
    ASSERT_EQ(incoming.messages.wait_for_value().request_id(), expected);
  }
}

}  // namespace
}  // namespace epochfs::net
