#pragma once

#include <list>
#include <memory>

#include "runtime/runtime.h"

namespace epochfs::server {

// Answers each message with Runtime::list_revocations, which includes those of a server's message.
// Its service id is kRevocationServiceId. It needs no leader.
class RevocationService {
 public:
  explicit RevocationService(Runtime& runtime);
  RevocationService(const RevocationService&) = delete;
  RevocationService& operator=(const RevocationService&) = delete;

 private:
  std::list<std::unique_ptr<Connection>> connections_;
};

}  // namespace epochfs::server
