#include "mount/control_socket.h"

#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <future>

namespace epochfs::mount {
namespace {

using nlohmann::json;

class ControlSocketTest : public testing::Test {
 protected:
  ControlHandlers make_handlers() {
    return {
        {"echo", [](const ControlRequest& request,
                    const ControlReplyCallback& on_reply) { on_reply(request.arguments); }},
        {"fail",
         [](const ControlRequest&, const ControlReplyCallback& on_reply) {
           on_reply(make_error(std::errc::io_error, "epochs were discarded"));
         }},
        {"hang",
         [this](const ControlRequest&, const ControlReplyCallback&) { arrival.set_value(); }},
    };
  }

  system::MountEntry mount{fmt::format("test:{}", getpid()), "/test", "fuse.epochfs"};
  std::promise<void> arrival;
  std::unique_ptr<ControlServer> server =
      ControlServer::start(mount, false, make_handlers()).value();
};

TEST_F(ControlSocketTest, CarriesArgumentsAndResults) {
  const json arguments{{"text", std::string(20'000, 'x')}, {"number", UINT64_MAX}};
  EXPECT_EQ(send_control_request(mount, "echo", arguments).value(), arguments);
}

TEST_F(ControlSocketTest, CarriesErrors) {
  const Error error = send_control_request(mount, "fail").error();
  EXPECT_EQ(error.code, std::errc::io_error);
  EXPECT_EQ(error.message, "epochs were discarded");
  EXPECT_EQ(send_control_request(mount, "unknown").error().code, std::errc::not_supported);
}

TEST_F(ControlSocketTest, OversizedRequestFailsAlone) {
  EXPECT_FALSE(send_control_request(mount, "echo", std::string(1'000'000, 'x')));
  EXPECT_EQ(send_control_request(mount, "echo", 1).value(), 1);
}

TEST_F(ControlSocketTest, WaitingRequestBlocksNeitherOthersNorTheShutdown) {
  auto waiting = std::async([this] { return send_control_request(mount, "hang"); });
  arrival.get_future().wait();
  EXPECT_EQ(send_control_request(mount, "echo", 1).value(), 1);
  EXPECT_TRUE(has_control_listener(mount));
  server.reset();
  EXPECT_EQ(waiting.get().error().code, std::errc::connection_aborted);
  EXPECT_FALSE(has_control_listener(mount));
}

TEST_F(ControlSocketTest, SecondDaemonOfOneDeviceFailsToStart) {
  EXPECT_EQ(ControlServer::start(mount, false, {}).error().code, std::errc::address_in_use);
}

TEST_F(ControlSocketTest, WorksIfAnotherUserHasTheDefaultName) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "needs root";
  }
  server.reset();
  const auto start_as_other_user = [this] {
    // Unlike seteuid, the system call affects only this thread.
    EXPECT_EQ(syscall(SYS_setresuid, -1, 4321, -1), 0);
    return ControlServer::start(mount, true, {}).value();
  };
  std::unique_ptr<ControlServer> other = std::async(std::launch::async, start_as_other_user).get();

  const Result<std::unique_ptr<ControlServer>> daemon =
      ControlServer::start(mount, false, make_handlers());

  ASSERT_TRUE(daemon) << daemon.error().message;
  EXPECT_EQ(send_control_request(mount, "echo", 1).value(), 1);
  other.reset();
  EXPECT_EQ(send_control_request(mount, "echo", 2).value(), 2);
}

}  // namespace
}  // namespace epochfs::mount
