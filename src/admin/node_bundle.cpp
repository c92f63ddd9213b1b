#include "admin/node_bundle.h"

#include <xxhash.h>

#include <algorithm>
#include <regex>
#include <vector>

#include "base/whole_file.h"
#include "net/certificate_authority.h"
#include "net/node_credentials.h"

namespace epochfs::admin {
namespace {

namespace fs = std::filesystem;

// Debian resolves a machine's own name to 127.0.1.1, so a node with a host name listens on all
// interfaces.
std::string format_listen_option(const std::string& address, bool is_required) {
  const size_t separator_index = address.rfind(':');
  const std::string host = address.substr(0, separator_index);
  if (!host.starts_with('[') && host != "localhost" &&
      host.find_first_not_of("0123456789.") != std::string::npos) {
    return " --listen 0.0.0.0" + address.substr(separator_index);
  }
  return is_required ? " --listen " + address : "";
}

// A host name can exceed the limits of a credential's name and of a file name.
std::string shorten_name(const std::string& name) {
  if (name.size() <= net::kMaxCredentialNameBytes) {
    return name;
  }
  const std::string suffix = fmt::format("-{:016x}", XXH3_64bits(name.data(), name.size()));
  return name.substr(0, net::kMaxCredentialNameBytes - suffix.size()) + suffix;
}

// An address that is added again has the directory of its earlier node.
void remove_revoked_credential(const fs::path& authority_directory, const fs::path& path) {
  const Result<net::CertificateAuthority> authority =
      net::CertificateAuthority::open(authority_directory);
  const Result<proto::Credential> credential = net::read_credential(path);
  if (authority && credential && authority->is_revoked(credential->credential_id())) {
    fs::remove(path);
  }
}

// After a restore, another machine can get the id of an added server, and thereby its directory.
Result<void> remove_files_of_other_address(const fs::path& path, const std::string& address) {
  if (!fs::exists(path / "address")) {
    return {};
  }
  ASSIGN_OR_RETURN(const std::string stored_address, read_whole_file(path / "address"));
  if (stored_address != address + '\n') {
    fs::remove(path / "options");
    fs::remove(path / "credential.pem");
  }
  return {};
}

// Keeps the administrator's edits, except for --listen if the cluster file has a new address.
Result<std::string> make_options_text(const fs::path& path, const NodeBundle& bundle,
                                      const std::string& config_text) {
  if (!fs::exists(path / "options")) {
    return fmt::format("# Further options of {}; see `man epochfs`.\nOPTIONS=\"{}\"\n", bundle.name,
                       bundle.arguments);
  }
  ASSIGN_OR_RETURN(std::string text, read_whole_file(path / "options"));
  const auto has_address = [&](const std::string& config) {
    return config.find(fmt::format("\"{}\"", bundle.address)) != std::string::npos ||
           config.find(fmt::format("'{}'", bundle.address)) != std::string::npos;
  };
  if (!bundle.is_added && has_address(config_text) &&
      !has_address(read_whole_file(path / "cluster.toml").value_or(config_text))) {
    text = std::regex_replace(text, std::regex(R"( *--listen[ =][^\s"']+)"), "");
    text = std::regex_replace(text, std::regex("--id[ =][0-9]+"),
                              "$&" + format_listen_option(bundle.address, /*is_required=*/false));
  }
  return text;
}

}  // namespace

NodeBundle make_server_bundle(ServerId server_id, const std::string& address, bool is_added) {
  return {fmt::format("server-{}", server_id), proto::ROLE_SERVER, address,
          fmt::format("--id {}{}", server_id, format_listen_option(address, is_added)), is_added};
}

NodeBundle make_edge_bundle(const std::string& site_name, uint32_t edge_id,
                            const std::string& address, bool is_added) {
  // Indexes change as edges come and go, and scp takes a colon for the end of a host name.
  std::string suffix = is_added ? address : std::to_string(edge_id);
  std::ranges::replace(suffix, ':', '-');
  return {shorten_name(fmt::format("edge-{}-{}", site_name, suffix)), proto::ROLE_EDGE, address,
          fmt::format("--site {} --id {}{}", site_name, edge_id,
                      format_listen_option(address, is_added)),
          is_added};
}

Result<void> write_node_bundles(const fs::path& directory, const fs::path& config_path,
                                std::span<const NodeBundle> bundles) {
  ASSIGN_OR_RETURN(const std::string config_text, read_whole_file(config_path));
  std::vector<net::NodeCredentialFile> credentials = {
      {"admin", proto::ROLE_CLIENT, directory / "admin.pem"}};
  for (const NodeBundle& bundle : bundles) {
    if (bundle.is_added) {
      RETURN_IF_ERROR(remove_files_of_other_address(directory / bundle.name, bundle.address));
    }
    credentials.push_back({bundle.name, bundle.role, directory / bundle.name / "credential.pem"});
    remove_revoked_credential(directory / "authority", credentials.back().path);
  }
  RETURN_IF_ERROR(net::issue_missing_credentials(directory / "authority", credentials));

  for (const NodeBundle& bundle : bundles) {
    const fs::path path = directory / bundle.name;
    // The service user reads the cluster file, whatever the umask is here.
    fs::permissions(path, fs::perms::others_read | fs::perms::others_exec, fs::perm_options::add);
    ASSIGN_OR_RETURN(const std::string options_text, make_options_text(path, bundle, config_text));
    RETURN_IF_ERROR(replace_file(path / "options", options_text));
    RETURN_IF_ERROR(replace_file(path / "cluster.toml", config_text));
    if (bundle.is_added && bundle.role == proto::ROLE_SERVER) {
      RETURN_IF_ERROR(replace_file(path / "address", bundle.address + '\n'));
      if (options_text.find(bundle.arguments) == std::string::npos) {
        fmt::print(stderr, "epochfs: warning: the existing file {:?} lacks {:?}\n",
                   (path / "options").string(), bundle.arguments);
      }
    } else if (fs::exists(path / "address")) {
      // A new address in the cluster file belongs to the same server.
      RETURN_IF_ERROR(replace_file(path / "address", bundle.address + '\n'));
    }
    fmt::print("Copy {}/ to /etc/epochfs/{}/ on {}\n", path.string(),
               bundle.role == proto::ROLE_SERVER ? "server" : "edge",
               bundle.address.substr(0, bundle.address.rfind(':')));
  }
  return {};
}

}  // namespace epochfs::admin
