#include "coordinator/wire_session.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <utility>

#include "model/limits.h"
#include "proto/message.pb.h"

namespace epochfs::server {
namespace {

proto::Access make_file_access() {
  proto::Access access;
  access.set_type(proto::FILE_TYPE_REGULAR);
  access.set_mode(0644);
  access.add_parent_ids(kRootInodeId);
  return access;
}

}  // namespace

WireSession::WireSession(SimulatedCluster& cluster, ShardId home_shard_id)
    : cluster_(cluster),
      process_(cluster.add_raw_client()),
      link_(cluster, process_, home_shard_id),
      renewal_timer_(process_) {
  link_.on_notification = std::bind_front(&WireSession::handle_notification, this);
  proto::Message request;
  request.mutable_open_session()->set_client_name("wire");
  request.mutable_open_session()->set_max_format_version(kLatestFormatVersion);
  request.mutable_open_session()->set_site_name("site-0");
  session_id_ = link_.call_shard(request).session_state().session_id();
  link_.wait_for_reply(send_renewal());
  renewal_timer_.start_periodic(std::chrono::seconds(2), [this] { send_renewal(); });
}

uint64_t WireSession::send_renewal() {
  proto::Message request;
  request.mutable_renew_session()->set_session_id(session_id_);
  return link_.send_request(request);
}

proto::SessionState WireSession::close_session() {
  stop_renewals();
  proto::Message request;
  request.mutable_close_session()->set_session_id(session_id_);
  return link_.call_shard(request).session_state();
}

proto::Message WireSession::set_edge_attachment(bool is_attached, uint64_t change_number) {
  proto::Message request;
  request.mutable_set_edge_attachment()->set_session_id(session_id_);
  request.mutable_set_edge_attachment()->set_is_attached(is_attached);
  request.mutable_set_edge_attachment()->set_change_number(change_number);
  *request.mutable_set_edge_attachment()->mutable_edge_addresses() =
      cluster_.get_cluster_map().sites(0).edge_addresses();
  return link_.call_shard(request);
}

proto::SessionState WireSession::wait_for_phase(proto::SessionPhase phase) {
  proto::SessionState state = cluster_.query_session(session_id_).value();
  for (int poll_count = 0; poll_count < 1000 && state.phase() != phase; ++poll_count) {
    cluster_.run_for(std::chrono::milliseconds(100));
    state = cluster_.query_session(session_id_).value();
  }
  EXPECT_EQ(state.phase(), phase);
  return state;
}

uint64_t WireSession::send_shard_request(ShardId shard_id, proto::ShardRequest request) {
  request.set_session_id(session_id_);
  request.set_shard_id(shard_id);
  proto::Message message;
  *message.mutable_shard_request() = std::move(request);
  return link_.send_request(std::move(message));
}

uint64_t WireSession::send_root_acquisition(proto::LeaseMode mode) {
  proto::ShardRequest request;
  *request.mutable_acquire()->add_required() = make_lease(make_object_range(kRootInodeId), mode);
  return send_shard_request(kRootShardId, request);
}

uint64_t WireSession::send_release(const proto::ShardNotification& recall,
                                   Sequence after_sequence) {
  proto::ShardRequest request;
  request.set_after_sequence(after_sequence);
  request.mutable_release()->set_generation(recall.recall().generation());
  return send_shard_request(recall.shard_id(), request);
}

proto::ShardNotification WireSession::wait_for_recall() {
  EXPECT_TRUE(cluster_.get_world().run_until([&] { return !recalls_.empty(); }));
  return recalls_.at(0);
}

std::vector<std::string> WireSession::list_root_directory() {
  return wait_for_root_names(send_root_acquisition(proto::LEASE_MODE_SHARED));
}

std::vector<std::string> WireSession::wait_for_root_names(uint64_t acquisition_request_id) {
  const proto::Message reply = link_.wait_for_reply(acquisition_request_id);
  EXPECT_TRUE(reply.shard_reply().has_acquire()) << reply.ShortDebugString();
  std::vector<std::string> names;
  for (const proto::Object& object : reply.shard_reply().acquire().objects()) {
    for (const proto::Entry& entry : object.entries()) {
      names.push_back(entry.name());
    }
  }
  std::ranges::sort(names);
  return names;
}

void WireSession::acquire_write_leases(proto::LeaseMode mode) {
  const proto::Message root = link_.wait_for_reply(send_root_acquisition(mode));
  ASSERT_EQ(root.shard_reply().acquire().objects_size(), 1) << root.ShortDebugString();
  root_status_ = root.shard_reply().acquire().objects(0).status();
  proto::ShardRequest request;
  request.mutable_acquire()->set_fresh_inode_count(100'000);
  const uint64_t request_id = send_shard_request(get_shard_id(session_id_), request);
  next_inode_id_ = link_.wait_for_reply(request_id).shard_reply().acquire().first_fresh_inode_id();
}

void WireSession::prepare_creations(proto::LeaseMode mode) {
  acquire_write_leases(mode);
  constexpr Space kSpace{128 * kMiB, 100'000};
  EXPECT_EQ(request_space(kRootShardId, kSpace, kSpace), kSpace);
  EXPECT_EQ(request_space(get_shard_id(session_id_), kSpace, kSpace), kSpace);
}

Space WireSession::request_space(ShardId shard_id, const Space& required, const Space& desired) {
  proto::ShardRequest request;
  const Space charged_total = charged_totals_[shard_id];
  *request.mutable_space()->mutable_required_total() = encode_space(charged_total + required);
  *request.mutable_space()->mutable_desired_total() = encode_space(charged_total + desired);
  const proto::Message reply = link_.wait_for_reply(send_shard_request(shard_id, request));
  EXPECT_TRUE(reply.shard_reply().has_space()) << reply.ShortDebugString();
  granted_totals_[shard_id] = decode_space(reply.shard_reply().space().granted_total());
  return get_unused_grant(shard_id);
}

Space WireSession::get_unused_grant(ShardId shard_id) {
  return granted_totals_[shard_id] - charged_totals_[shard_id];
}

Space WireSession::get_file_cost(uint64_t block_count) {
  return get_object_cost(make_file_access()) +
         Space{block_count * get_block_cost(kBlockBytes).bytes, 0};
}

proto::ChangeSet WireSession::make_creation(const std::string& name, uint64_t block_count) {
  std::map<ShardId, Space> charges = {{kRootShardId, get_entry_cost(name)}};
  charges[get_shard_id(session_id_)] += get_file_cost(block_count);
  proto::ChangeSet epoch = start_epoch(charges);
  proto::Version version;
  version.set_session_id(session_id_);
  version.set_sequence(last_sequence_);

  proto::ObjectChange& root = *epoch.add_objects();
  root.set_inode_id(kRootInodeId);
  *root.mutable_expected_version() = root_status_.version();
  *root_status_.mutable_version() = version;
  root_status_.set_entry_count(root_status_.entry_count() + 1);
  *root.mutable_status() = root_status_;
  proto::EntryChange& entry = *root.add_entries();
  entry.set_name(name);
  entry.set_child_id(next_inode_id_);
  entry.set_child_type(proto::FILE_TYPE_REGULAR);

  proto::ObjectChange& file = *epoch.add_objects();
  file.set_inode_id(next_inode_id_++);
  *file.mutable_access() = make_file_access();
  *file.mutable_status()->mutable_version() = version;
  file.mutable_status()->set_size_bytes(block_count * kBlockBytes);
  for (uint64_t block_index = 0; block_index < block_count; ++block_index) {
    proto::DataWrite& write = *file.add_writes();
    write.set_offset(block_index * kBlockBytes);
    write.set_data(std::string(kBlockBytes, 'x'));
  }
  return epoch;
}

proto::ChangeSet WireSession::make_charge(ShardId shard_id, const Space& charge) {
  return start_epoch({{shard_id, charge}});
}

uint64_t WireSession::send_batch(const proto::ChangeSet& batch) {
  proto::Message request;
  request.mutable_commit_request()->set_session_id(session_id_);
  request.mutable_commit_request()->set_change_set(batch.SerializeAsString());
  return link_.send_request(std::move(request));
}

proto::CommitReply WireSession::commit_batch(const proto::ChangeSet& batch) {
  const proto::Message reply = link_.wait_for_reply(send_batch(batch));
  EXPECT_TRUE(reply.has_commit_reply()) << reply.ShortDebugString();
  return reply.commit_reply();
}

void WireSession::handle_notification(const proto::ShardNotification& notification) {
  if (notification.has_recall()) {
    recalls_.push_back(notification);
    return;
  }
  ++space_recall_count_;
  const Space unused = get_unused_grant(notification.shard_id());
  if (returns_grants_ && unused != Space{}) {
    send_batch(make_charge(notification.shard_id(), unused));
  }
}

proto::ChangeSet WireSession::start_epoch(const std::map<ShardId, Space>& charges) {
  proto::ChangeSet epoch;
  epoch.set_first_sequence(++last_sequence_);
  epoch.set_last_sequence(last_sequence_);
  for (const auto& [shard_id, space] : charges) {
    charged_totals_[shard_id] += space;
    proto::SpaceCharge& charge = *epoch.add_charges();
    charge.set_shard_id(shard_id);
    *charge.mutable_space() = encode_space(space);
  }
  return epoch;
}

}  // namespace epochfs::server
