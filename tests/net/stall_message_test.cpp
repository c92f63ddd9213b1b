#include <gtest/gtest.h>

#include <thread>

#include "net/test_network.h"
#include "proto/message.pb.h"

namespace epochfs::net {
namespace {

constexpr uint64_t kStallRequestId = 7;

class StallMessageTest : public testing::Test {
 protected:
  StallMessageTest() { options.is_bulk = true; }

  TestNetwork network;
  TestNode receiver{network.make_node_options("receiver", proto::ROLE_SERVER)};
  TestNode sender{network.make_node_options("sender", proto::ROLE_SERVER)};
  ConnectOptions options = receiver.get_connect_options();
  std::shared_ptr<const proto::Message> stall_message =
      std::make_shared<proto::Message>(make_payload_message(kStallRequestId));
};

TEST_F(StallMessageTest, RepeatsDuringATaskThatHasQueuedAnotherMessage) {
  TestEndpoint& outgoing = sender.connect(options);
  outgoing.send_message(make_payload_message(1));
  TestEndpoint& incoming = receiver.wait_for_connection();
  ASSERT_EQ(incoming.messages.wait_for_value().request_id(), 1);

  sender.get_runtime().run_serialized([&] {
    outgoing.connection->set_stall_message(stall_message);
    outgoing.connection->send_message(make_payload_message(2));
    EXPECT_EQ(incoming.messages.wait_for_value().request_id(), 2);
    for (int count = 0; count < 3; ++count) {
      EXPECT_EQ(incoming.messages.wait_for_value().request_id(), kStallRequestId);
    }
  });
}

TEST_F(StallMessageTest, IsNotSentOnceCleared) {
  TestEndpoint& outgoing = sender.connect(options);
  sender.get_runtime().run_serialized([&] {
    outgoing.connection->set_stall_message(stall_message);
    outgoing.connection->set_stall_message(nullptr);
    std::this_thread::sleep_for(3 * kStallMessageInterval);
  });
  outgoing.send_message(make_payload_message(1));
  EXPECT_EQ(receiver.wait_for_connection().messages.wait_for_value().request_id(), 1);
}

}  // namespace
}  // namespace epochfs::net
