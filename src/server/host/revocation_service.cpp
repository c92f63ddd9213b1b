#include "server/host/revocation_service.h"

#include <utility>

#include "proto/message.pb.h"

namespace epochfs::server {

RevocationService::RevocationService(Runtime& runtime,
                                     std::function<Result<void>()> store_revocations)
    : store_revocations_(std::move(store_revocations)) {
  runtime.set_accept_handler([this, &runtime](std::unique_ptr<Connection> connection) {
    const auto position = connections_.insert(connections_.end(), std::move(connection));
    const auto send_list = [this, &runtime, position](const proto::Message& request) {
      proto::Message reply;
      reply.set_request_id(request.request_id());
      *reply.mutable_revocations() =
          runtime.list_revocations().value_or(proto::CredentialRevocations());
      if (const Result<void> result = store_revocations_();
          !result && (*position)->get_peer_credential().role() == proto::ROLE_CLIENT) {
        reply.mutable_failure()->set_error_number(static_cast<int>(result.error().code));
        reply.mutable_failure()->set_message(result.error().message);
      }
      (*position)->send_message(std::move(reply));
    };
    (*position)->set_handlers(
        {.on_message = send_list,
         .on_closed = [this, position](const Error&) { connections_.erase(position); }});
  });
}

}  // namespace epochfs::server
