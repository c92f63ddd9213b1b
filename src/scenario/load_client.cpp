#include "scenario/load_client.h"

#include <unistd.h>

namespace epochfs::scenario {
namespace {

constexpr Duration kSessionTimeout = std::chrono::minutes(2);

Result<InodeId> get_inode_id(const Result<client::InodeView>& inode) {
  return inode.map([](const client::InodeView& view) { return view.inode_id; });
}

}  // namespace

Result<std::unique_ptr<LoadClient>> LoadClient::connect_to_cluster(const TargetCluster& cluster,
                                                                   uint32_t index,
                                                                   client::ClientOptions options) {
  const TargetCluster::Site& site = cluster.sites[index % cluster.sites.size()];
  options.server_addresses = cluster.server_addresses;
  options.client_name = fmt::format("load-{}", index);
  options.site_name = site.name;

  std::unique_ptr<LoadClient> client(new LoadClient());
  ASSIGN_OR_RETURN(
      client->network_,
      net::NetworkNode::create(
          {.credential_path = cluster.credential_path,
           .bulk_thread_count = 1,
           .link_conditions_path = cluster.local ? cluster.local->layout.get_links_path() : "",
           .node_name = options.site_name}));
  client->round_trip_seconds_ = site.round_trip_seconds;
  ASSIGN_OR_RETURN(client->library_,
                   admin::BlockingClient::create(client->network_->create_runtime(0), options));
  RETURN_IF_ERROR(client->library_->wait_for_session(kSessionTimeout));
  return client;
}

Result<void> LoadClient::access_root() {
  return run_attempt([](client::Operation& operation) {
    return operation.get_access(kRootInodeId).map([](const proto::Access*) {});
  });
}

Result<InodeId> LoadClient::look_up_entry(InodeId parent_id, std::string_view name) {
  return run_attempt([&](client::Operation& operation) {
    return get_inode_id(operation.look_up_entry(parent_id, name));
  });
}

Result<InodeId> LoadClient::create_directory(InodeId parent_id, std::string_view name) {
  return run_attempt([&](client::Operation& operation) {
    return get_inode_id(operation.create_object(
        parent_id, name, {.type = proto::FILE_TYPE_DIRECTORY, .mode = 0755, .user_id = geteuid()}));
  });
}

Result<InodeId> LoadClient::create_file(InodeId parent_id, std::string_view name,
                                        std::string_view content) {
  ASSIGN_OR_RETURN(const InodeId inode_id, run_attempt([&](client::Operation& operation) {
                     return get_inode_id(operation.create_object(parent_id, name, {}));
                   }));
  if (!content.empty()) {
    RETURN_IF_ERROR(write_data(inode_id, content));
  }
  return inode_id;
}

Result<void> LoadClient::write_data(InodeId inode_id, std::string_view content) {
  return run_attempt([&](client::Operation& operation) {
    return operation.write_data(inode_id, 0, content, {}).map([](uint64_t) {});
  });
}

Result<void> LoadClient::unlink_file(InodeId parent_id, std::string_view name) {
  return run_attempt(
      [&](client::Operation& operation) { return operation.unlink_file(parent_id, name); });
}

Result<void> LoadClient::remove_directory(InodeId parent_id, std::string_view name) {
  return run_attempt(
      [&](client::Operation& operation) { return operation.remove_directory(parent_id, name); });
}

Result<void> LoadClient::verify_entry_count(InodeId directory_id, uint64_t expected_count) {
  return run_attempt([&](client::Operation& operation) -> Result<void> {
    ASSIGN_OR_RETURN(const client::InodeView directory, operation.get_attributes(directory_id));
    if (directory.status->entry_count() != expected_count) {
      return make_error(std::errc::bad_message, "inode_id={} has {} entries; expected {}",
                        directory_id, directory.status->entry_count(), expected_count);
    }
    return {};
  });
}

Result<void> LoadClient::verify_content(InodeId inode_id, std::string_view expected_content) {
  ASSIGN_OR_RETURN(const std::string content, run_attempt([&](client::Operation& operation) {
                     return operation.read_data(inode_id, 0, client::kMaxTransferBytes);
                   }));
  if (content != expected_content) {
    return make_error(std::errc::bad_message, "inode_id={} starts with {:?}; expected {:?}",
                      inode_id, content.substr(0, 32), expected_content.substr(0, 32));
  }
  return {};
}

Result<void> LoadClient::set_attributes(InodeId inode_id, const client::AttributeChanges& changes) {
  return run_attempt([&](client::Operation& operation) {
    return operation.set_attributes(inode_id, changes).map([](const client::InodeView&) {});
  });
}

Result<void> LoadClient::save_mutations() {
  return run_attempt([](client::Operation& operation) { return operation.save_mutations(); });
}

}  // namespace epochfs::scenario
