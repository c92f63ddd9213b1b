#pragma once

#include <functional>
#include <list>
#include <memory>

#include "base/result.h"
#include "runtime/runtime.h"

namespace epochfs::server {

// Answers each message with Runtime::list_revocations, which includes those of a server's message.
// Its service id is kRevocationServiceId. It needs no leader.
class RevocationService {
 public:
  // Each answer follows `store_revocations`. A client gets its error in place of the list.
  RevocationService(Runtime& runtime, std::function<Result<void>()> store_revocations);
  RevocationService(const RevocationService&) = delete;
  RevocationService& operator=(const RevocationService&) = delete;

 private:
  std::function<Result<void>()> store_revocations_;
  std::list<std::unique_ptr<Connection>> connections_;
};

}  // namespace epochfs::server
