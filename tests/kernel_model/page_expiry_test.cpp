#include "fuse/transport/page_expiry.h"

#include <gtest/gtest.h>

#include <chrono>
#include <memory>

#include "client/client_fixture.h"
#include "kernel_model/linux/path_calls.h"
#include "kernel_model/simulated_mount.h"

namespace epochfs::kernel_model {
namespace {

using namespace std::chrono_literals;

TEST(PageExpiry, HasEachDirectoryUntilTheKernelForgetsIt) {
  const std::unique_ptr<fuse::PageExpiry> expiry = fuse::PageExpiry::create().value();
  SimulatedCluster cluster{{.wan_link = {.latency = 100us}}};
  const InodeId directory_id = add_writer(cluster, "/d").create_directory("/d/child").value();
  History history;
  SimulatedMount mount(cluster, 0, {.reclaim_interval = 10s, .page_expiry = expiry.get()}, history);
  Machine& machine = mount.get_machine();
  bool is_registered = false;
  machine.scheduler.start_thread("program", [&] {
    ASSERT_OK(stat_path(machine, "d/child"));
    is_registered = expiry->has_handle(directory_id);
  });
  ASSERT_TRUE(cluster.get_world().run_until(
      [&] {
        mount.drop_dentries();
        return !machine.scheduler.has_threads() && !machine.connection.has_requests();
      },
      60s));
  EXPECT_TRUE(is_registered);
  EXPECT_FALSE(expiry->has_handle(directory_id));
  EXPECT_TRUE(expiry->has_handle(kRootInodeId));
}

}  // namespace
}  // namespace epochfs::kernel_model
