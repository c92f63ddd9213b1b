// Tests with a peer that writes arbitrary bytes inside TLS.

#include <gmock/gmock.h>

#include <array>
#include <csignal>
#include <thread>

#include "net/frame_builder.h"
#include "net/test_network.h"
#include "net/tls_context.h"
#include "proto/message.pb.h"
#include "proto/transport.pb.h"

namespace epochfs::net {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class RawPeer {
 public:
  RawPeer(const TlsContext& context, const std::string& address)
      : session_(SSL_new(context.settings.get())) {
    std::signal(SIGPIPE, SIG_IGN);  // OpenSSL's socket BIO does not suppress it.
    BIO* socket = BIO_new_connect(address.c_str());
    SSL_set_bio(session_.get(), socket, socket);
    CHECK(SSL_connect(session_.get()) == 1);
  }

  void write_bytes(const std::string& bytes) {
    SSL_write(session_.get(), bytes.data(), static_cast<int>(bytes.size()));
  }

  void write_hello(Duration idle_timeout = kTestTimeout) {
    proto::ConnectionHello hello;
    hello.set_idle_timeout_ms(idle_timeout / 1ms);
    write_bytes(build_frame(FrameType::kHello, 0, hello.SerializeAsString()));
  }

  std::string read_until_closed() {
    std::string bytes;
    std::array<char, 4096> buffer{};
    size_t size_bytes = 0;
    while (SSL_read_ex(session_.get(), buffer.data(), buffer.size(), &size_bytes) == 1) {
      bytes.append(buffer.data(), size_bytes);
    }
    return bytes;
  }

 private:
  OpenSslPointer<SSL, SSL_free> session_;
};

std::string build_message_frame(uint64_t request_id) {
  return build_frame(FrameType::kMessage, 0, make_payload_message(request_id).SerializeAsString());
}

TlsContext load_client_context(const TestNetwork& network) {
  return get_value(
      load_tls_context(network.make_node_options("raw", proto::ROLE_CLIENT).credential_path));
}

class RawPeerTest : public testing::Test {
 protected:
  TestNetwork network;
  TestNode server{network.make_node_options("server", proto::ROLE_SERVER)};
  const std::string address = server.get_node().get_listen_address();
  const TlsContext context = load_client_context(network);
};

TEST_F(RawPeerTest, UnknownProtocolVersionIsRefusedWithAReason) {
  RawPeer peer(context, address);
  peer.write_bytes(build_frame(FrameType::kHello, 0, "", 2));
  EXPECT_EQ(peer.read_until_closed(),
            build_frame(FrameType::kRefusal, 0,
                        "protocol version 2 is not supported; this program supports version 1"));
}

TEST_F(RawPeerTest, MessageBeforeTheHelloIsRefused) {
  RawPeer peer(context, address);
  peer.write_bytes(build_message_frame(1));
  EXPECT_THAT(peer.read_until_closed(), HasSubstr("not a valid hello"));
}

TEST_F(RawPeerTest, MalformedFrameClosesOnlyItsConnectionAfterTheEarlierMessages) {
  TestNode client(network.make_node_options("client", proto::ROLE_CLIENT));
  TestEndpoint& healthy_outgoing = client.connect(server.get_connect_options());
  TestEndpoint& healthy_incoming = server.wait_for_connection();
  std::string wrong_checksum = build_message_frame(2);
  wrong_checksum[8] ^= 1;

  for (const std::string& malformed_frame :
       {wrong_checksum, build_frame(FrameType::kMessage, 0, "\xff"),
        build_frame(FrameType::kMessage, kCompressedFrameFlag, "not zstd"),
        build_frame(FrameType{9}, 0, ""), build_frame(FrameType::kHello, 0, "")}) {
    RawPeer peer(context, address);
    peer.write_hello();
    peer.write_bytes(build_message_frame(1) + malformed_frame + build_message_frame(3));
    TestEndpoint& incoming = server.wait_for_connection();
    EXPECT_EQ(incoming.errors.wait_for_value().code, std::errc::bad_message);
    EXPECT_EQ(incoming.messages.get_size(), 1);
  }
  healthy_outgoing.send_message(make_payload_message(5));
  EXPECT_EQ(healthy_incoming.messages.wait_for_value().request_id(), 5);
}

TEST_F(RawPeerTest, MessageThatWouldExpandBeyondTheMemoryLimitIsNotParsed) {
  // Concatenated messages are merged, and each empty lease has 2 bytes.
  proto::Message message;
  for (int index = 0; index < 100'000; ++index) {
    message.mutable_shard_request()->mutable_acquire()->add_required();
  }
  const std::string part = message.SerializeAsString();
  std::string payload;
  while (payload.size() < 8 * kMiB) {
    payload += part;
  }
  RawPeer peer(context, address);
  peer.write_hello();
  peer.write_bytes(build_frame(FrameType::kMessage, 0, part) +
                   build_frame(FrameType::kMessage, 0, payload) + build_frame(FrameType{9}, 0, ""));
  TestEndpoint& incoming = server.wait_for_connection();
  EXPECT_EQ(incoming.errors.wait_for_value().code, std::errc::message_size);
  EXPECT_EQ(incoming.messages.get_size(), 1);
}

TEST_F(RawPeerTest, PeerWithoutACertificateOfTheAuthorityIsRejected) {
  const TestNetwork other_network;
  TlsContext anonymous_context;
  anonymous_context.settings.reset(SSL_CTX_new(TLS_method()));
  TlsContext foreign_context = load_client_context(other_network);
  SSL_CTX_set_verify(foreign_context.settings.get(), SSL_VERIFY_NONE, nullptr);

  for (const TlsContext* rejected_context : {&anonymous_context, &foreign_context}) {
    RawPeer peer(*rejected_context, address);
    peer.write_hello(1s);
    EXPECT_EQ(peer.read_until_closed(), "");  // An accepted peer would receive keepalives.
  }
}

TEST_F(RawPeerTest, SilentPeerTimesOut) {
  RawPeer peer(context, address);
  peer.write_hello(100ms);
  EXPECT_EQ(server.wait_for_connection().errors.wait_for_value().code, std::errc::timed_out);
}

TEST_F(RawPeerTest, StalledRuntimeReadsItsSocketBeforeItTimesOut) {
  RawPeer peer(context, address);
  peer.write_hello(400ms);
  TestEndpoint& incoming = server.wait_for_connection();
  incoming.runtime.run_serialized([&] {
    incoming.runtime.start_timer(0s, [&] {
      std::this_thread::sleep_for(1s);
      peer.write_bytes(build_message_frame(5));
    });
  });
  EXPECT_EQ(incoming.messages.wait_for_value().request_id(), 5);
}

}  // namespace
}  // namespace epochfs::net
