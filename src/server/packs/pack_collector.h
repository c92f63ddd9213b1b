#pragma once

#include <set>

#include "server/packs/pack_context.h"

namespace epochfs::server {

// Makes the servers free the disk space of free slots. It is the only sender of requests that
// destroy data, and sends them only once the records that justify them are committed.
class PackCollector {
 public:
  explicit PackCollector(PackContext& context) : context_(context) {}

  void start_due_work();

 private:
  void collect_from_server(ServerId server_id);

  PackContext& context_;
  std::set<ServerId> busy_server_ids_;
};

}  // namespace epochfs::server
