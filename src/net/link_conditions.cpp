#include "net/link_conditions.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <optional>
#include <set>
#include <span>

#include "base/file_descriptor.h"
#include "base/serialization.h"
#include "base/whole_file.h"
#include "net/link_path.h"
#include "proto/transport.pb.h"

namespace epochfs::net {
namespace {

using Member = proto::EmulatedNetwork::Member;

constexpr uint32_t kFormatVersion = 1;

// Followed by a LinkMemberState for each member, and then by the proto::EmulatedNetwork.
struct alignas(LinkMemberState) FileHeader {
  uint32_t version;
  uint32_t member_count;
  uint64_t network_checksum;
};

Result<proto::EmulatedNetwork> convert_topology(const LinkTopology& topology) {
  proto::EmulatedNetwork network;
  for (const LinkTopology::Site& site : topology.sites) {
    Member& member = *network.add_members();
    member.set_name(site.name);
    member.set_site_index(network.members_size() - 1);
    member.set_round_trip_time_ns(site.round_trip_time.count());
    member.set_bandwidth_bits_per_second(site.bandwidth_bits_per_second);
  }
  for (const LinkTopology::Node& node : topology.nodes) {
    Member& member = *network.add_members();
    member.set_name(node.name);
    member.set_listen_address(node.listen_address);
    const auto site = std::ranges::find(topology.sites, node.site_name, &LinkTopology::Site::name);
    if (site != topology.sites.end()) {
      member.set_site_index(site - topology.sites.begin());
    } else if (!node.site_name.empty()) {
      return make_error(std::errc::invalid_argument, "node {:?} has unknown site_name={:?}",
                        node.name, node.site_name);
    }
  }
  std::set<std::string_view> names;
  for (const Member& member : network.members()) {
    if (member.name().empty() || !names.insert(member.name()).second) {
      return make_error(std::errc::invalid_argument, "site or node name {:?} is empty or repeated",
                        member.name());
    }
  }
  return network;
}

std::string encode_file(const proto::EmulatedNetwork& network) {
  const std::string serialized = serialize_message(network);
  std::string contents(sizeof(FileHeader) + network.members_size() * sizeof(LinkMemberState), '\0');
  const FileHeader header{kFormatVersion, static_cast<uint32_t>(network.members_size()),
                          XXH3_64bits(serialized.data(), serialized.size())};
  std::memcpy(contents.data(), &header, offsetof(FileHeader, network_checksum) + sizeof(uint64_t));
  return contents + serialized;
}

}  // namespace

class LinkConditions::Mapping {
 public:
  explicit Mapping(std::span<char> bytes) : bytes_(bytes) {}
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  ~Mapping() { ::munmap(bytes_.data(), bytes_.size()); }

  Result<void> parse_contents(const std::filesystem::path& path) {
    // The mapping covers a whole page, so a short file reads as zeros.
    const auto& header = *reinterpret_cast<const FileHeader*>(bytes_.data());
    if (header.version != kFormatVersion) {
      return make_error(std::errc::not_supported,
                        "{:?} has format version {}; this program supports version {}",
                        path.string(), header.version, kFormatVersion);
    }
    const size_t offset = sizeof(FileHeader) + header.member_count * sizeof(LinkMemberState);
    const std::span<char> serialized = bytes_.subspan(std::min(offset, bytes_.size()));
    if (XXH3_64bits(serialized.data(), serialized.size()) != header.network_checksum ||
        !network.ParseFromArray(serialized.data(), static_cast<int>(serialized.size())) ||
        static_cast<uint32_t>(network.members_size()) != header.member_count) {
      return make_error(std::errc::bad_message, "{:?} is corrupt", path.string());
    }
    states = {reinterpret_cast<LinkMemberState*>(bytes_.data() + sizeof(FileHeader)),
              header.member_count};
    return {};
  }

  [[nodiscard]] Result<int> find_member_index(std::string_view name) const {
    const auto member = std::ranges::find(network.members(), name, &Member::name);
    if (member == network.members().end()) {
      return make_error(std::errc::invalid_argument, "no node or site is named {:?}", name);
    }
    return member - network.members().begin();
  }

  // Adds the WAN link of a site that one end of `path` is in.
  void add_site_link(uint32_t site_index, bool is_local_site, LinkPath& path) const {
    const Member& site = network.members(static_cast<int>(site_index));
    LinkMemberState& state = states[site_index];
    const Duration delay(site.round_trip_time_ns() / 2);
    const uint64_t bandwidth = site.bandwidth_bits_per_second();
    path.members.push_back(&state);
    (is_local_site ? path.outgoing : path.incoming)
        .hops.push_back({&state.upload, delay, bandwidth});
    (is_local_site ? path.incoming : path.outgoing)
        .hops.push_back({&state.download, delay, bandwidth});
  }

  proto::EmulatedNetwork network;
  std::span<LinkMemberState> states;  // Indexed like the members of `network`.

 private:
  const std::span<char> bytes_;
};

Result<LinkConditions> LinkConditions::create(const std::filesystem::path& path,
                                              const LinkTopology& topology) {
  ASSIGN_OR_RETURN(const proto::EmulatedNetwork network, convert_topology(topology));
  Result<LinkConditions> existing = open(path);
  if (existing && serialize_message(existing->mapping_->network) == serialize_message(network)) {
    // Times from before a reboot would block the links.
    for (LinkMemberState& state : existing->mapping_->states) {
      state.upload.busy_until_ns = 0;
      state.download.busy_until_ns = 0;
    }
    return existing;
  }
  ::unlink(path.c_str());
  RETURN_IF_ERROR(create_private_file(path, encode_file(network)));
  return open(path);
}

Result<LinkConditions> LinkConditions::open(const std::filesystem::path& path) {
  const std::string context = fmt::format("cannot map {:?}", path.string());
  const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!file.is_valid()) {
    return make_system_error(context);
  }
  const size_t size_bytes = ::lseek(file.get(), 0, SEEK_END);
  void* address = ::mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) {
    return make_system_error(context);
  }
  auto mapping = std::make_shared<Mapping>(std::span(static_cast<char*>(address), size_bytes));
  RETURN_IF_ERROR(mapping->parse_contents(path));
  return LinkConditions(std::move(mapping));
}

Result<void> LinkConditions::set_partition(std::string_view name) const {
  ASSIGN_OR_RETURN(const int index, mapping_->find_member_index(name));
  mapping_->states[index].is_partitioned = 1;
  return {};
}

void LinkConditions::clear_partitions() const {
  for (LinkMemberState& state : mapping_->states) {
    state.is_partitioned = 0;
  }
}

Result<WanByteCounts> LinkConditions::get_wan_byte_counts(std::string_view site_name) const {
  ASSIGN_OR_RETURN(const int index, mapping_->find_member_index(site_name));
  const LinkMemberState& state = mapping_->states[index];
  return WanByteCounts{state.upload.carried_bytes, state.download.carried_bytes};
}

Result<LinkPath> LinkConditions::find_path(std::string_view name, std::string_view address) const {
  ASSIGN_OR_RETURN(const int local_index, mapping_->find_member_index(name));
  const auto& members = mapping_->network.members();
  const auto get_site_index = [](const Member& member) {
    return member.has_site_index() ? std::optional(member.site_index()) : std::nullopt;
  };
  LinkPath path{.mapping = mapping_};
  const std::optional<uint32_t> local_site = get_site_index(members[local_index]);
  if (local_site != static_cast<uint32_t>(local_index)) {
    path.members.push_back(&mapping_->states[local_index]);
  }
  std::optional<uint32_t> remote_site;
  const auto remote = std::ranges::find(members, address, &Member::listen_address);
  if (!address.empty() && remote != members.end()) {
    path.members.push_back(&mapping_->states[remote - members.begin()]);
    remote_site = get_site_index(*remote);
  }
  if (local_site && local_site != remote_site) {
    mapping_->add_site_link(*local_site, /*is_local_site=*/true, path);
  }
  if (remote_site && local_site != remote_site) {
    mapping_->add_site_link(*remote_site, /*is_local_site=*/false, path);
  }
  return path;
}

}  // namespace epochfs::net
