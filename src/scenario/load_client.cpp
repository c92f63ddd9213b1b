#include "scenario/load_client.h"

namespace epochfs {
namespace {

Result<InodeId> get_inode_id(const Result<InodeView>& inode) {
  return inode.map([](const InodeView& view) { return view.inode_id; });
}

}  // namespace

Result<std::unique_ptr<LoadClient>> LoadClient::connect_to_cluster(const LocalCluster& cluster,
                                                                   uint32_t index,
                                                                   ClientOptions options) {
  const auto& addresses = cluster.cluster_map.server_addresses();
  options.server_addresses = {addresses.begin(), addresses.end()};
  options.client_name = fmt::format("load-{}", index);
  options.site_name = cluster.topology.sites[index % cluster.topology.sites.size()].name;

  std::unique_ptr<LoadClient> client(new LoadClient());
  ASSIGN_OR_RETURN(
      client->network_,
      NetworkNode::create({.credential_path = cluster.layout.get_credential_path(kAdminName),
                           .bulk_thread_count = 1,
                           .link_conditions_path = cluster.layout.get_links_path(),
                           .node_name = options.site_name}));
  client->runtime_ = &client->network_->create_runtime(0);
  Result<std::unique_ptr<Client>> library;
  client->runtime_->run_serialized([&] { library = make_client(*client->runtime_, options, {}); });
  ASSIGN_OR_RETURN(client->client_, std::move(library));
  return client;
}

LoadClient::~LoadClient() {
  if (network_) {
    network_->stop();
  }
}

Result<InodeId> LoadClient::look_up_entry(InodeId parent_id, std::string_view name) {
  return run_attempt(
      [&](Operation& operation) { return get_inode_id(operation.look_up_entry(parent_id, name)); });
}

Result<InodeId> LoadClient::create_directory(InodeId parent_id, std::string_view name) {
  return run_attempt([&](Operation& operation) {
    return get_inode_id(operation.create_object(
        parent_id, name, {.type = proto::FILE_TYPE_DIRECTORY, .mode = 0755}));
  });
}

Result<InodeId> LoadClient::create_file(InodeId parent_id, std::string_view name,
                                        std::string_view content) {
  ASSIGN_OR_RETURN(const InodeId inode_id, run_attempt([&](Operation& operation) {
                     return get_inode_id(operation.create_object(parent_id, name, {}));
                   }));
  if (!content.empty()) {
    RETURN_IF_ERROR(write_data(inode_id, content));
  }
  return inode_id;
}

Result<void> LoadClient::write_data(InodeId inode_id, std::string_view content) {
  return run_attempt([&](Operation& operation) {
    return operation.write_data(inode_id, 0, content, {}).map([](uint64_t) {});
  });
}

Result<void> LoadClient::set_attributes(InodeId inode_id, const AttributeChanges& changes) {
  return run_attempt([&](Operation& operation) {
    return operation.set_attributes(inode_id, changes).map([](const InodeView&) {});
  });
}

Result<void> LoadClient::save_mutations() {
  return run_attempt([](Operation& operation) { return operation.save_mutations(); });
}

Result<void> LoadClient::flush_mutations() {
  return run_attempt([](Operation& operation) { return operation.flush_mutations(); });
}

ClientStatus LoadClient::get_status() {
  ClientStatus status;
  runtime_->run_serialized([&] { status = client_->get_status(); });
  return status;
}

template <typename Value, typename Start>
Result<Value> LoadClient::wait_for_callback(const Start& start) {
  Result<Value> result;
  runtime_->run_serialized([&] {
    start([&](Result<Value> outcome) {
      result = std::move(outcome);
      completion_.release();
    });
  });
  completion_.acquire();
  return result;
}

Result<CheckReport> LoadClient::check_file_system() {
  RETURN_IF_ERROR(
      run_attempt([](Operation& operation) { return operation.get_access(kRootInodeId); }));
  return wait_for_callback<CheckReport>([&](auto on_done) { client_->check_file_system(on_done); });
}

Result<void> LoadClient::shut_down() {
  return wait_for_callback<void>([&](auto on_done) { client_->shut_down(on_done); });
}

}  // namespace epochfs
