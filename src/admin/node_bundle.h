#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "base/result.h"
#include "model/identifiers.h"
#include "proto/cluster.pb.h"

namespace epochfs::admin {

// The content of one node's directory, as the systemd units in packaging/ read it.
struct NodeBundle {
  std::string name;
  proto::Role role = proto::ROLE_UNSPECIFIED;
  std::string address;
  std::string arguments;
  bool is_added = false;
};

// `is_added` says that the cluster file does not list the node.
[[nodiscard]] NodeBundle make_server_bundle(ServerId server_id, const std::string& address,
                                            bool is_added);
[[nodiscard]] NodeBundle make_edge_bundle(const std::string& site_name, uint32_t edge_id,
                                          const std::string& address, bool is_added);

// Writes each bundle's directory under `directory`, with a copy of the cluster file, and prints
// where it belongs. Issues the missing credentials, that of admin.pem included. Keeps existing
// credentials and options.
[[nodiscard]] Result<void> write_node_bundles(const std::filesystem::path& directory,
                                              const std::filesystem::path& config_path,
                                              std::span<const NodeBundle> bundles);

}  // namespace epochfs::admin
