#include "client/link/history_verifier.h"

#include <utility>

#include "proto/message.pb.h"

namespace epochfs::client {
namespace {

constexpr Duration kRootCheckInterval = std::chrono::seconds(5);

}  // namespace

void HistoryVerifier::start_session(const OpenedSession& opened,
                                    std::function<bool()> is_answering) {
  if (const std::optional<Check> check = std::exchange(previous_session_, std::nullopt)) {
    start_check(*check);
  }
  home_shard_id_ = get_shard_id(opened.session_id);
  if (!opened.root_position || home_shard_id_ < opened.cluster_map.bootstrap_shard_count()) {
    return;
  }
  Check check{*opened.root_position, make_link_options(opened.cluster_map, kRootShardId)};
  timer_.start_periodic(kRootCheckInterval,
                        [this, check = std::move(check), is_answering = std::move(is_answering)] {
                          if (links_.empty() && !is_answering()) {
                            start_check(check);
                          }
                        });
}

void HistoryVerifier::end_session(const ShardLink& link, const proto::ClusterMap& cluster_map) {
  timer_.cancel();
  if (const std::optional<proto::HistoryPosition>& position = link.get_history_position()) {
    previous_session_ = {*position, make_link_options(cluster_map, home_shard_id_)};
  }
}

// Any reply of the leader proves that it has accepted the position.
void HistoryVerifier::start_check(const Check& check) {
  const auto link = links_.emplace(links_.end(), runtime_, check.link_options);
  link->check_history(on_history_lost_, check.position);
  proto::Message request;
  request.mutable_query_session()->set_session_id(make_id(check.link_options.shard_id, 0));
  link->send_request(std::move(request), Channel::kControl,
                     [this, link](const proto::Message&) { links_.erase(link); });
}

}  // namespace epochfs::client
