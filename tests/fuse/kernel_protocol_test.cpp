#include "fuse/transport/kernel_protocol.h"

#include <gtest/gtest.h>
#include <linux/fuse.h>

#include "fuse/transport/raw_messages.h"

namespace epochfs::fuse {
namespace {

TEST(KernelProtocol, OnlyAnExtendedInitFlagShowsNameExpiry) {
  constexpr uint32_t kNameExpiryFlag = (uint64_t{1} << 35U) >> 32U;  // FUSE_HAS_EXPIRE_ONLY.
  struct {
    fuse_in_header header{.opcode = FUSE_INIT};
    fuse_init_in arguments{.flags = FUSE_INIT_EXT, .flags2 = kNameExpiryFlag};
  } request;
  const char* const bytes = get_struct_bytes(request).data();
  EXPECT_TRUE(offers_name_expiry(bytes));
  request.arguments.flags = 0;
  EXPECT_FALSE(offers_name_expiry(bytes));
  request.arguments = {.flags = FUSE_INIT_EXT, .flags2 = ~kNameExpiryFlag};
  EXPECT_FALSE(offers_name_expiry(bytes));
}

}  // namespace
}  // namespace epochfs::fuse
