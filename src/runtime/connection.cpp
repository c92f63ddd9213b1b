#include "runtime/connection.h"

#include <utility>

#include "proto/message.pb.h"

namespace epochfs {

void Connection::send_message(proto::Message message) {
  send_shared_message(std::make_shared<const proto::Message>(std::move(message)));
}

}  // namespace epochfs
