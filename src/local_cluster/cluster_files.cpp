#include <arpa/inet.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <random>
#include <span>

#include "base/file_descriptor.h"
#include "base/whole_file.h"
#include "config/config_table.h"
#include "local_cluster/local_cluster.h"

namespace epochfs::local_cluster {
namespace {

// Below the ephemeral range, so that no outgoing connection occupies the port of a stopped node.
constexpr uint16_t kFirstPort = 10000;
constexpr uint16_t kLastPort = 32767;
constexpr int kMaxAttemptCount = 100;

bool can_bind_address(const std::string& host, uint16_t port) {
  const FileDescriptor descriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {inet_addr(host.c_str())}};
  return bind(descriptor.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

// Each cluster has a random host in 127.0.0.0/8, so others do not take its addresses while it is
// stopped.
Result<std::vector<std::string>> allocate_addresses(uint32_t count) {
  std::random_device random;
  std::uniform_int_distribution<int> octet(1, 254);
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const std::string host =
        fmt::format("127.{}.{}.{}", octet(random), octet(random), octet(random));
    uint16_t port = std::uniform_int_distribution<uint16_t>(kFirstPort, kLastPort - count)(random);
    std::vector<std::string> addresses;
    while (addresses.size() < count && can_bind_address(host, port)) {
      addresses.push_back(fmt::format("{}:{}", host, port++));
    }
    if (addresses.size() == count) {
      return addresses;
    }
  }
  return make_system_error(fmt::format("cannot bind {} loopback addresses", count));
}

std::string format_array(std::span<const std::string> strings) {
  std::vector<std::string> quoted_strings;
  for (const std::string& text : strings) {
    quoted_strings.push_back(config::quote_toml_string(text));
  }
  return fmt::format("[{}]", fmt::join(quoted_strings, ", "));
}

std::string format_config(const LocalClusterOptions& options,
                          std::span<const std::string> addresses) {
  std::string text = fmt::format(
      "# The cluster file of a local cluster.\n"
      "format_version = 1\nname = \"local-{:08x}\"\nservers = {}\nlease = {}\ncapacity = {}\n"
      "rebuild_delay = {}\nroot_uid = {}\nroot_gid = {}\n",
      std::random_device()(), format_array(addresses.first(options.server_count)),
      config::quote_toml_string(options.lease), config::quote_toml_string(options.capacity),
      config::quote_toml_string(options.rebuild_delay), geteuid(), getegid());
  if (options.shard_count != 0) {
    text += fmt::format("shard_count = {}\n", options.shard_count);
  }
  if (options.replica_count != 0) {
    text += fmt::format("replica_count = {}\n", options.replica_count);
  }
  for (uint32_t index = 0; index < options.site_count; ++index) {
    const auto edges = addresses.subspan(options.server_count + index * options.edges_per_site,
                                         options.edges_per_site);
    text += fmt::format("\n[[site]]\nname = \"site-{}\"\nedges = {}\n", index, format_array(edges));
  }
  return text;
}

std::string format_settings(const LocalClusterOptions& options,
                            std::span<const std::string> spare_addresses, uint64_t free_bytes) {
  return fmt::format(
      "# Settings of a local cluster. Edit them only while it is down.\n"
      "format_version = 1\nmounts = {}\nmount_options = {}\nrtt = {}\nbandwidth = {}\n"
      "spare_servers = {}\nspare_edges = {}\n"
      "# The nodes share one disk, so each gets a part of it.\ndisk_limit = \"{}MiB\"\n",
      options.mount_count, format_array(options.mount_options),
      config::quote_toml_string(options.round_trip_time),
      config::quote_toml_string(options.bandwidth),
      format_array(spare_addresses.first(options.spare_server_count)),
      format_array(spare_addresses.last(options.spare_edge_count)),
      free_bytes / (options.server_count + options.spare_server_count) / kMiB);
}

}  // namespace

Result<void> write_cluster_files(const ClusterLayout& layout, const LocalClusterOptions& options) {
  const uint32_t spare_count = options.spare_server_count + options.spare_edge_count;
  ASSIGN_OR_RETURN(const std::vector<std::string> addresses,
                   allocate_addresses(options.server_count +
                                      options.site_count * options.edges_per_site + spare_count));
  RETURN_IF_ERROR(replace_file(layout.get_config_path(), format_config(options, addresses)));
  return replace_file(layout.get_settings_path(),
                      format_settings(options, std::span(addresses).last(spare_count),
                                      std::filesystem::space(layout.directory).available));
}

}  // namespace epochfs::local_cluster
