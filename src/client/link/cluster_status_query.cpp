#include "client/link/cluster_status_query.h"

#include <chrono>
#include <memory>
#include <utility>

#include "client/link/reply_error.h"

namespace epochfs::client {
namespace {

constexpr Duration kClusterStatusTimeout = std::chrono::seconds(5);

}  // namespace

void query_cluster_status(Runtime& runtime, ShardLink* link,
                          const std::optional<proto::PathQuery>& path_query,
                          std::function<void(Result<proto::ClusterStatusReply>)> on_reply) {
  // The reply and the timeout race; the first one takes the callback.
  auto complete = [callback = std::make_shared<decltype(on_reply)>(std::move(on_reply))](
                      Result<proto::ClusterStatusReply> result) {
    if (*callback) {
      std::exchange(*callback, nullptr)(std::move(result));
    }
  };
  if (link == nullptr) {
    runtime.start_timer(Duration::zero(), [complete] {
      complete(make_error(std::errc::timed_out, "the client has no session"));
    });
    return;
  }
  runtime.start_timer(kClusterStatusTimeout, [complete] {
    complete(make_error(std::errc::timed_out, "the coordinator does not answer"));
  });
  proto::Message request;
  request.mutable_cluster_status_request()->set_include_waiters(true);
  if (path_query) {
    *request.mutable_cluster_status_request()->mutable_path_query() = *path_query;
  }
  link->send_request(
      std::move(request), Channel::kControl, [complete](const proto::Message& reply) {
        complete(reply.has_cluster_status_reply()
                     ? Result<proto::ClusterStatusReply>(reply.cluster_status_reply())
                     : tl::unexpected(get_reply_error(reply)));
      });
}

}  // namespace epochfs::client
