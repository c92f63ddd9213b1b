#include "net/revocation_survey.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <future>
#include <map>
#include <set>
#include <thread>
#include <utility>

#include "base/file_descriptor.h"
#include "net/revocation_registry.h"
#include "proto/message.pb.h"
#include "runtime/revocation_set.h"

namespace epochfs::net {
namespace {

using CredentialIds = std::set<uint64_t>;

constexpr Duration kSurveyTimeout = std::chrono::seconds(3);

// Returns the list of each server that has answered.
Result<std::vector<CredentialIds>> query_servers(NetworkNodeOptions options,
                                                 const std::set<std::string>& addresses) {
  options.bulk_thread_count = 1;
  options.adopts_revocations = false;
  ASSIGN_OR_RETURN(std::unique_ptr<NetworkNode> node, NetworkNode::create(options));
  ThreadedRuntime& runtime = node->create_runtime(0);
  std::vector<CredentialIds> lists;
  std::map<std::string, std::unique_ptr<Connection>> connections;
  std::promise<void> completion;
  const std::future<void> future = completion.get_future();
  const auto finish_query = [&](const std::string& address) {
    connections.erase(connections.find(address));
    if (connections.empty() ||
        (!lists.empty() && 2 * std::ranges::count(lists, lists.back()) > std::ssize(addresses))) {
      connections.clear();
      completion.set_value();
    }
  };
  runtime.run_serialized([&] {
    proto::Message request;
    request.mutable_revocations();
    for (const std::string& address : addresses) {
      const auto& connection = connections[address] =
          runtime.connect({.address = address, .service_id = kRevocationServiceId});
      const auto record_list = [&](const proto::Message& reply) {
        if (const auto& ids = reply.revocations().credential_ids(); reply.has_revocations()) {
          lists.emplace_back(ids.begin(), ids.end());
        }
        finish_query(address);
      };
      connection->set_handlers(
          {.on_message = record_list, .on_closed = [&](const Error&) { finish_query(address); }});
      connection->send_message(request);
    }
  });
  future.wait_for(kSurveyTimeout);
  runtime.run_serialized([&] { connections.clear(); });
  // The destructor of a node waits for its name lookups, which cannot be cancelled.
  thread_local std::jthread cleanup_thread;
  cleanup_thread = std::jthread([node = std::move(node)]() mutable { node.reset(); });
  return lists;
}

Result<void> open_local_revocations(const std::filesystem::path& credential_path,
                                    RevocationRegistry& registry) {
  return registry.use_file(credential_path.string() + ".revocations");
}

}  // namespace

Result<void> store_local_revocations(const std::filesystem::path& credential_path,
                                     const CredentialIds& credential_ids) {
  // Serializes concurrent commands. Each replaces the list's file, so that cannot hold the lock.
  const FileDescriptor lock(::open(credential_path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!lock.is_valid() || ::flock(lock.get(), LOCK_EX) != 0) {
    return make_system_error(fmt::format("cannot lock path={:?}", credential_path.string()));
  }
  RevocationRegistry registry;
  RETURN_IF_ERROR(open_local_revocations(credential_path, registry));
  proto::CredentialRevocations revocations;
  revocations.mutable_credential_ids()->Add(credential_ids.begin(), credential_ids.end());
  registry.add_revocations(revocations);
  return registry.store_revocations();
}

Result<std::unique_ptr<NetworkNode>> create_client_node(
    const NetworkNodeOptions& options, const std::vector<std::string>& server_addresses) {
  std::vector<CredentialIds> lists;
  if (server_addresses.size() > 1) {
    ASSIGN_OR_RETURN(lists,
                     query_servers(options, {server_addresses.begin(), server_addresses.end()}));
  }
  RevocationRegistry local_registry;
  RETURN_IF_ERROR(open_local_revocations(options.credential_path, local_registry));
  proto::CredentialRevocations revocations = local_registry.list_revocations();
  std::map<uint64_t, size_t> report_counts;
  for (const CredentialIds& list : lists) {
    for (const uint64_t credential_id : list) {
      if (++report_counts[credential_id] == (lists.size() + 1) / 2) {
        revocations.add_credential_ids(credential_id);
      }
    }
  }
  ASSIGN_OR_RETURN(std::unique_ptr<NetworkNode> node, NetworkNode::create(options));
  node->add_revocations(revocations);
  std::ignore = node->store_revocations();  // It logs its error.
  return node;
}

}  // namespace epochfs::net
