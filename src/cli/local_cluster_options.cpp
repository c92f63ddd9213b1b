#include "cli/local_cluster_options.h"

#include "config/cluster_config.h"
#include "config/quantity.h"

namespace epochfs::cli {
namespace {

constexpr uint32_t kMaxSiteCount = 32;

template <typename Value>
CLI::Validator make_validator(Result<Value> (*parse_value)(std::string_view)) {
  return {[parse_value](const std::string& text) {
            const Result<Value> value = parse_value(text);
            return value ? std::string() : value.error().message;
          },
          ""};
}

}  // namespace

void add_local_cluster_options(CLI::App& command, local_cluster::LocalClusterOptions& options) {
  command.add_option("--shards", options.shard_count, "Number of shards (default: at least 4)")
      ->check(CLI::Range(1U, kMaxShardCount));
  command.add_option("--replicas", options.replica_count, "Replicas per shard (default: up to 5)")
      ->check(CLI::Range(1U, kMaxServerCount));
  command.add_option("--capacity", options.capacity, "Limit on the usable size, such as 256MiB")
      ->type_name("SIZE")
      ->check(make_validator(config::parse_size_bytes));
  command.add_option("-o", options.mount_options, "Options for every mount")
      ->type_name("OPTIONS")
      ->allow_extra_args(false);
  command.option_defaults()->always_capture_default();
  command.add_option("--servers", options.server_count, "Number of servers")
      ->check(CLI::Range(1U, kMaxServerCount));
  command.add_option("--sites", options.site_count, "Number of sites")
      ->check(CLI::Range(1U, kMaxSiteCount));
  command.add_option("--edges", options.edges_per_site, "Number of edges per site")
      ->check(CLI::Range(0U, kMaxEdgesPerSite));
  command.add_option("--mounts", options.mount_count, "Number of mounts")
      ->check(CLI::Range(0U, local_cluster::kMaxLocalMountCount));
  command
      .add_option("--rtt", options.round_trip_time,
                  "Round-trip time from a site to the servers, or a list with one for each site")
      ->type_name("DURATION[,...]")
      ->check(make_validator(config::parse_duration_list));
  command.add_option("--bandwidth", options.bandwidth, "Rate of each site's link; 0 is unlimited")
      ->type_name("RATE")
      ->check(make_validator(config::parse_bits_per_second));
  command.add_option("--lease", options.lease, "How long an unreachable mount uses its leases")
      ->type_name("DURATION")
      ->check(make_validator(config::parse_duration));
}

}  // namespace epochfs::cli
