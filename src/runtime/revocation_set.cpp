#include "runtime/revocation_set.h"

#include <fmt/format.h>

#include <cerrno>
#include <list>
#include <optional>
#include <set>
#include <utility>

#include "base/probe.h"
#include "proto/message.pb.h"
#include "runtime/timer.h"

namespace epochfs {

struct RevocationSet::State {
  std::set<uint64_t> credential_ids;
  std::list<RevocableConnection*> connections;
};

class RevocationSet::RevocableConnection final : public Connection {
 public:
  RevocableConnection(Runtime& runtime, const ConnectOptions& options, std::shared_ptr<State> state)
      : state_(std::move(state)),
        position_(state_->connections.insert(state_->connections.end(), this)),
        connection_(runtime.connect(options)),
        close_timer_(runtime) {}
  ~RevocableConnection() override { state_->connections.erase(position_); }

  void set_handlers(Handlers handlers) override {
    on_closed_ = std::move(handlers.on_closed);
    connection_->set_handlers(
        {.on_message =
             [this, on_message = std::move(handlers.on_message)](proto::Message message) {
               peer_id_ = get_peer_credential().credential_id();
               check_peer();
               if (!is_peer_revoked_) {
                 on_message(std::move(message));
               }
             },
         .on_closed = [this](const Error& error) { report_closure(error); }});
  }

  void send_shared_message(std::shared_ptr<const proto::Message> message) override {
    if (!is_peer_revoked_) {
      connection_->send_shared_message(std::move(message));
    }
  }

  [[nodiscard]] const proto::Credential& get_peer_credential() const override {
    return connection_->get_peer_credential();
  }
  [[nodiscard]] uint64_t get_sent_bytes() const override { return connection_->get_sent_bytes(); }
  [[nodiscard]] uint64_t get_received_bytes() const override {
    return connection_->get_received_bytes();
  }

  // Runs no handler, because a handler may destroy connections.
  void check_peer() {
    if (peer_id_ && state_->credential_ids.contains(*peer_id_) &&
        !std::exchange(is_peer_revoked_, true)) {
      PROBE("runtime.revoked_peer_refused");
      close_timer_.start_once(Duration::zero(), [this, peer_id = *peer_id_] {
        report_closure({static_cast<std::errc>(EKEYREVOKED),
                        fmt::format("the peer's credential_id={} is revoked", peer_id)});
      });
    }
  }

 private:
  void report_closure(const Error& error) {
    if (on_closed_) {
      std::exchange(on_closed_, nullptr)(error);
    }
  }

  const std::shared_ptr<State> state_;
  const std::list<RevocableConnection*>::iterator position_;
  const std::unique_ptr<Connection> connection_;
  std::function<void(const Error&)> on_closed_;
  std::optional<uint64_t> peer_id_;
  bool is_peer_revoked_ = false;
  Timer close_timer_;
};

RevocationSet::RevocationSet() : state_(std::make_shared<State>()) {}

bool RevocationSet::add_revocations(const proto::CredentialRevocations& revocations) {
  const size_t previous_count = get_count();
  state_->credential_ids.insert(revocations.credential_ids().begin(),
                                revocations.credential_ids().end());
  for (RevocableConnection* connection : state_->connections) {
    connection->check_peer();
  }
  return get_count() != previous_count;
}

bool RevocationSet::is_revoked(uint64_t credential_id) const {
  return state_->credential_ids.contains(credential_id);
}

size_t RevocationSet::get_count() const { return state_->credential_ids.size(); }

proto::Message RevocationSet::make_list_message() const {
  proto::Message message;
  message.mutable_revocations()->mutable_credential_ids()->Add(state_->credential_ids.begin(),
                                                               state_->credential_ids.end());
  return message;
}

std::unique_ptr<Connection> RevocationSet::connect(Runtime& runtime,
                                                   const ConnectOptions& options) const {
  return std::make_unique<RevocableConnection>(runtime, options, state_);
}

}  // namespace epochfs
