#pragma once

#include <map>

#include "server/packs/pack_context.h"

namespace epochfs::server {

// Compares the packs on each server with the records, in each term and after each restart of the
// server, whose disk may then be empty or old. It marks missing copies, and files without a record.
class PackInventory {
 public:
  explicit PackInventory(PackContext& context) : context_(context) {}

  void start_due_work();
  void restart_inventory(ServerId server_id) { inventories_.erase(server_id); }
  // Whether the server is known to have each copy that the records assign to it.
  [[nodiscard]] bool has_all_copies(ServerId server_id) const;

 private:
  struct Inventory {
    PackId next_pack_id = 0;  // UINT64_MAX once it is finished.
    bool is_listing = false;
    Lifetime lifetime;
  };

  void list_next_packs(ServerId server_id);
  // `expected_ids` were recorded before the server was asked.
  void compare_packs(ServerId server_id, const std::vector<PackId>& expected_ids,
                     const proto::PackReply& reply);

  PackContext& context_;
  std::map<ServerId, Inventory> inventories_;
};

}  // namespace epochfs::server
