#include "net/handshake_queue.h"

#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <vector>

namespace epochfs::net {
namespace {

TEST(HandshakeQueue, AdmitsTheNewestBehindOtherWorkAndDropsTheExpired) {
  asio::io_context context;
  HandshakeQueue queue;
  std::vector<int> indexes;
  for (int index = 0; index < 12; ++index) {
    queue.add_handshake(context.get_executor(), index == 8 ? IoDeadline::min() : IoDeadline::max(),
                        [&indexes, index] { indexes.push_back(index); });
  }
  asio::post(context, [&] { indexes.push_back(-1); });
  context.run();
  EXPECT_THAT(indexes, testing::ElementsAre(0, 1, 2, 3, 4, 5, 6, 7, -1, 11, 10, 9));
}

}  // namespace
}  // namespace epochfs::net
