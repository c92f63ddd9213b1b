#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace epochfs::net {

// Names are unique among sites and nodes together.
struct LinkTopology {
  struct Site {
    std::string name;
    Duration round_trip_time{};              // To the datacenter.
    uint64_t bandwidth_bits_per_second = 0;  // In each direction. 0 is unlimited.
  };
  struct Node {
    std::string name;
    std::string listen_address;  // As in ConnectOptions::address. Empty without a listener.
    std::string site_name;       // Empty in the datacenter.
  };

  std::vector<Site> sites;
  std::vector<Node> nodes;
};

struct WanByteCounts {
  uint64_t uploaded_bytes = 0;  // From the site to the datacenter.
  uint64_t downloaded_bytes = 0;
};

struct LinkPath;

// The emulated network of a local cluster: a memory-mapped file that its processes share. Each
// process shapes the connections that it initiates, in both directions and below TLS. Thread-safe.
class LinkConditions {
 public:
  // Creates the file with no partitions. Keeps an existing file that has the same topology, with
  // its partitions and counters, because running processes have mapped it. Replaces any other.
  [[nodiscard]] static Result<LinkConditions> create(const std::filesystem::path& path,
                                                     const LinkTopology& topology);
  [[nodiscard]] static Result<LinkConditions> open(const std::filesystem::path& path);

  // Silently stalls all traffic of the named node, or the WAN link of the named site.
  [[nodiscard]] Result<void> set_partition(std::string_view name) const;
  void clear_partitions() const;

  // Returns the bytes that have crossed the site's WAN link, after compression and encryption.
  [[nodiscard]] Result<WanByteCounts> get_wan_byte_counts(std::string_view site_name) const;

  // Returns the path from the named node or site to `address`. An unlisted address counts as being
  // in the datacenter.
  [[nodiscard]] Result<LinkPath> find_path(std::string_view name, std::string_view address) const;

 private:
  class Mapping;

  explicit LinkConditions(std::shared_ptr<Mapping> mapping) : mapping_(std::move(mapping)) {}

  std::shared_ptr<Mapping> mapping_;
};

}  // namespace epochfs::net
