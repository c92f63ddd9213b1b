#include "edge_fixture.h"

#include <fmt/core.h>

#include <utility>

#include "proto/message.pb.h"

namespace epochfs::edge {
namespace {

constexpr const char* kEdgeAddress = "edge:1";

proto::Credential make_credential(proto::Role role, uint64_t credential_id) {
  proto::Credential credential;
  credential.set_role(role);
  credential.set_credential_id(credential_id);
  return credential;
}

}  // namespace

proto::EdgeEpoch make_epoch(SessionId session_id, uint64_t index) {
  proto::EdgeEpoch epoch;
  epoch.set_first_sequence(get_last_sequence(index - 1) + 1);
  epoch.set_last_sequence(get_last_sequence(index));
  epoch.set_change_set(fmt::format("{:>500}{:>500}", session_id, index));
  return epoch;
}

EdgePeer::EdgePeer(SimulatedWorld& world, proto::Role role, uint64_t credential_id,
                   SessionId session_id)
    : world_(world), session_id_(session_id) {
  SimulatedProcess& process =
      world.add_process({.address = "peer:1", .credential = make_credential(role, credential_id)});
  connection_ = process.connect({.address = kEdgeAddress, .peer_role = proto::ROLE_EDGE});
  const auto receive_reply = [this](proto::Message reply) {
    durable_sequence = reply.edge_progress().durable_sequence();
    if (reply.request_id() == last_request_id_) {
      last_reply_ = std::move(reply);
    }
  };
  connection_->set_handlers({receive_reply, [this](const Error&) { is_closed = true; }});
}

void EdgePeer::send_attach(uint64_t committed_index, uint64_t sealed_index) {
  proto::Message request;
  request.mutable_edge_attach()->set_session_id(session_id_);
  request.mutable_edge_attach()->set_committed_sequence(get_last_sequence(committed_index));
  request.mutable_edge_attach()->set_sealed_sequence(get_last_sequence(sealed_index));
  send_request(std::move(request));
}

void EdgePeer::send_epochs(uint64_t first_index, uint64_t last_index, uint64_t committed_index) {
  proto::Message request;
  request.mutable_edge_append()->set_committed_sequence(get_last_sequence(committed_index));
  for (uint64_t index = first_index; index <= last_index; ++index) {
    *request.mutable_edge_append()->add_epochs() = make_epoch(session_id_, index);
  }
  send_request(std::move(request));
}

void EdgePeer::send_recover(uint64_t credential_id, uint64_t after_index) {
  proto::Message request;
  request.mutable_edge_recover_request()->set_session_id(session_id_);
  request.mutable_edge_recover_request()->set_credential_id(credential_id);
  request.mutable_edge_recover_request()->set_after_sequence(get_last_sequence(after_index));
  send_request(std::move(request));
}

void EdgePeer::send_discard(uint64_t credential_id, bool is_final) {
  proto::Message request;
  request.mutable_edge_discard()->set_session_id(session_id_);
  request.mutable_edge_discard()->set_credential_id(credential_id);
  request.mutable_edge_discard()->set_is_final(is_final);
  send_request(std::move(request));
}

void EdgePeer::send_request(proto::Message request) {
  request.set_request_id(++last_request_id_);
  last_reply_.reset();
  connection_->send_message(std::move(request));
}

proto::Message EdgePeer::wait_for_reply() {
  EXPECT_TRUE(world_.run_until([this] { return last_reply_ || is_closed; }));
  return last_reply_.value_or(proto::Message());
}

EdgeHarness::EdgeHarness(uint64_t seed)
    : world(seed),
      process(world.add_process(
          {.address = kEdgeAddress, .credential = make_credential(proto::ROLE_EDGE, 1)})) {
  restart_edge();
}

void EdgeHarness::restart_edge(std::optional<MemoryLogDisk> replacement_disk) {
  process.crash_process();
  edge.reset();
  log.reset();
  if (replacement_disk) {
    disk = std::move(*replacement_disk);
  }
  disk.simulate_power_loss(world.get_random().draw_number());
  process.restart_process();
  log = std::make_unique<MemoryAppendLog>(process, disk);
  edge = make_edge_node(process, *log, options);
}

std::unique_ptr<EdgePeer> EdgeHarness::attach_writer(SessionId session_id, uint64_t committed_index,
                                                     uint64_t sealed_index) {
  std::unique_ptr<EdgePeer> writer =
      connect_peer(proto::ROLE_CLIENT, kWriterCredentialId, session_id);
  writer->send_attach(committed_index, sealed_index);
  writer->wait_for_reply();
  return writer;
}

std::unique_ptr<EdgePeer> EdgeHarness::connect_peer(proto::Role role, uint64_t credential_id,
                                                    SessionId session_id) {
  return std::make_unique<EdgePeer>(world, role, credential_id, session_id);
}

RecoveredLog EdgeHarness::recover_log(SessionId session_id, uint64_t after_index) {
  const std::unique_ptr<EdgePeer> server = connect_peer(proto::ROLE_SERVER, 2, session_id);
  for (RecoveredLog result{.last_index = after_index};; ++result.reply_count) {
    server->send_recover(kWriterCredentialId, result.last_index);
    const proto::Message reply = server->wait_for_reply();
    EXPECT_TRUE(reply.has_edge_recover_reply());
    result.is_complete = reply.edge_recover_reply().is_complete();
    if (reply.edge_recover_reply().epochs().empty()) {
      return result;
    }
    for (const proto::EdgeEpoch& epoch : reply.edge_recover_reply().epochs()) {
      EXPECT_EQ(epoch.SerializeAsString(),
                make_epoch(session_id, ++result.last_index).SerializeAsString());
    }
  }
}

}  // namespace epochfs::edge
