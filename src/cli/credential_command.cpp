#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>

#include "admin/revocation.h"
#include "cli/command.h"
#include "config/cluster_config.h"
#include "net/certificate_authority.h"
#include "net/revocation_survey.h"

namespace epochfs::cli {
namespace {

struct IssueOptions {
  std::string authority_directory;
  std::string output_path;
  std::string name;
  std::string role_name;
  bool may_act_as_root = false;
  std::vector<uint32_t> user_ids;
  std::vector<uint32_t> group_ids;
};

struct AuthorityOptions {
  std::string authority_directory;
  std::filesystem::path config_path;
  std::filesystem::path credential_path;
};

struct ListOptions : AuthorityOptions {
  bool is_json = false;
  // With only the environment variables, an authority without revocations needs no cluster.
  bool has_cluster_option = false;
};

struct RevokeOptions : AuthorityOptions {
  uint64_t credential_id = 0;
};

constexpr std::string_view kRolePrefix = "ROLE_";

std::string format_role(proto::Role role) {
  const std::string& name = proto::Role_Name(role);
  return name.empty() ? "unknown" : absl::AsciiStrToLower(name.substr(kRolePrefix.size()));
}

Result<proto::Credential> make_credential(const IssueOptions& options) {
  proto::Role role{};
  proto::Role_Parse(std::string(kRolePrefix) + absl::AsciiStrToUpper(options.role_name), &role);
  const bool has_ids = !options.user_ids.empty() || !options.group_ids.empty();
  if (role != proto::ROLE_CLIENT && (has_ids || options.may_act_as_root)) {
    return make_error(std::errc::invalid_argument,
                      "--root, --users and --groups do not apply to --role {}", options.role_name);
  }
  if (role == proto::ROLE_CLIENT && options.user_ids.empty() && !options.may_act_as_root) {
    return make_error(std::errc::invalid_argument, "--role client needs --users or --root");
  }
  proto::Credential credential;
  credential.set_name(options.name);
  credential.set_role(role);
  credential.set_may_act_as_root(options.may_act_as_root);
  credential.mutable_user_ids()->Add(options.user_ids.begin(), options.user_ids.end());
  credential.mutable_group_ids()->Add(options.group_ids.begin(), options.group_ids.end());
  return credential;
}

Result<void> issue_credential(const IssueOptions& options) {
  ASSIGN_OR_RETURN(proto::Credential credential, make_credential(options));
  ASSIGN_OR_RETURN(const auto authority,
                   net::CertificateAuthority::open(options.authority_directory));
  ASSIGN_OR_RETURN(credential, authority.issue_credential(credential, options.output_path));
  fmt::print("Issued credential {} to {:?}.\n", credential.credential_id(), options.output_path);
  return {};
}

void print_table(const std::set<uint64_t>& revoked_ids,
                 const std::vector<proto::Credential>& credentials) {
  constexpr std::string_view kRowFormat = "{:<19}  {:<6}  {:<20}  {}\n";
  fmt::print(kRowFormat, "ID", "ROLE", "NAME", "ACTS FOR");
  for (const proto::Credential& credential : credentials) {
    std::string principals = "-";
    if (revoked_ids.contains(credential.credential_id())) {
      principals = "nobody (revoked)";
    } else if (credential.may_act_as_root()) {
      principals = "root and everyone";
    } else if (credential.role() == proto::ROLE_CLIENT) {
      principals = fmt::format("users={} groups={}", fmt::join(credential.user_ids(), ","),
                               fmt::join(credential.group_ids(), ","));
    }
    fmt::print(kRowFormat, credential.credential_id(), format_role(credential.role()),
               credential.name(), principals);
  }
}

void print_json(const std::set<uint64_t>& revoked_ids,
                const std::vector<proto::Credential>& credentials) {
  nlohmann::json rows = nlohmann::json::array();
  for (const proto::Credential& credential : credentials) {
    rows.push_back({
        // A string, because many JSON readers round integers above 2^53.
        {"credential_id", std::to_string(credential.credential_id())},
        {"name", credential.name()},
        {"role", format_role(credential.role())},
        {"may_act_as_root", credential.may_act_as_root()},
        {"user_ids", credential.user_ids()},
        {"group_ids", credential.group_ids()},
        {"is_revoked", revoked_ids.contains(credential.credential_id())},
    });
  }
  fmt::print("{}\n", rows.dump());
}

std::set<uint64_t> list_revoked_ids(const net::CertificateAuthority& authority,
                                    const std::vector<proto::Credential>& credentials) {
  std::set<uint64_t> revoked_ids;
  for (const proto::Credential& credential : credentials) {
    if (authority.is_revoked(credential.credential_id())) {
      revoked_ids.insert(credential.credential_id());
    }
  }
  return revoked_ids;
}

// A credential admits only servers of its own authority.
Result<std::unique_ptr<admin::AdminConnection>> connect_to_cluster(
    const AuthorityOptions& options, const net::CertificateAuthority& authority) {
  ASSIGN_OR_RETURN(const bool is_issuer, authority.is_issuer_of(options.credential_path));
  if (!is_issuer) {
    return make_error(std::errc::invalid_argument,
                      "--credential {:?} is for another cluster than the authority in {:?}",
                      options.credential_path.string(), options.authority_directory);
  }
  ASSIGN_OR_RETURN(config::ClusterConfig config, config::load_cluster_config(options.config_path));
  return admin::AdminConnection::create(std::move(config), options.credential_path);
}

Result<void> list_credentials(const ListOptions& options) {
  ASSIGN_OR_RETURN(const auto authority,
                   net::CertificateAuthority::open(options.authority_directory));
  ASSIGN_OR_RETURN(const auto credentials, authority.list_credentials());
  std::set<uint64_t> revoked_ids = list_revoked_ids(authority, credentials);
  if (!options.config_path.empty() && !options.credential_path.empty() &&
      (options.has_cluster_option || !revoked_ids.empty())) {
    ASSIGN_OR_RETURN(const auto connection, connect_to_cluster(options, authority));
    ASSIGN_OR_RETURN(const std::set<uint64_t> refused_ids,
                     admin::send_revocations(*connection, {}));
    if (!std::ranges::includes(refused_ids, revoked_ids)) {
      fmt::print(stderr,
                 "epochfs: warning: the cluster has lost revocations; any `credential revoke` "
                 "repeats all of them\n");
    }
    revoked_ids = refused_ids;
  }
  (options.is_json ? print_json : print_table)(revoked_ids, credentials);
  return {};
}

Result<void> revoke_credential(const RevokeOptions& options) {
  ASSIGN_OR_RETURN(const auto authority,
                   net::CertificateAuthority::open(options.authority_directory));
  ASSIGN_OR_RETURN(const auto credentials, authority.list_credentials());
  const auto revoked =
      std::ranges::find(credentials, options.credential_id, &proto::Credential::credential_id);
  if (revoked == credentials.end()) {
    return make_error(std::errc::invalid_argument, "the authority in {:?} never issued ID {}",
                      options.authority_directory, options.credential_id);
  }
  ASSIGN_OR_RETURN(const auto connection, connect_to_cluster(options, authority));
  if (revoked->role() == proto::ROLE_SERVER) {
    RETURN_IF_ERROR(admin::check_no_server_uses(*connection, options.credential_id));
  }
  // A cluster that was restored onto other machines lacks the earlier revocations. Those of
  // servers are sent last, because they need an answer from every member.
  std::set<uint64_t> revoked_ids = list_revoked_ids(authority, credentials);
  std::set<uint64_t> server_credential_ids;
  for (const proto::Credential& credential : credentials) {
    if (credential.role() == proto::ROLE_SERVER &&
        revoked_ids.erase(credential.credential_id()) != 0) {
      server_credential_ids.insert(credential.credential_id());
    }
  }
  revoked_ids.insert(options.credential_id);
  ASSIGN_OR_RETURN(const std::set<uint64_t> stored_ids,
                   admin::send_revocations(*connection, revoked_ids));
  RETURN_IF_ERROR(authority.record_revocation(options.credential_id));
  if (revoked->role() == proto::ROLE_SERVER) {
    if (const auto result =
            net::store_local_revocations(options.credential_path, {options.credential_id});
        !result) {
      fmt::print(stderr,
                 "epochfs: warning: commands with this --credential refuse the server only while a "
                 "member answers: {}\n",
                 result.error().message);
    }
  }
  RETURN_IF_ERROR(admin::wait_for_revocation(*connection, options.credential_id));
  fmt::print("Revoked credential {} of {:?}.\n", options.credential_id, revoked->name());
  std::erase_if(server_credential_ids, [&](uint64_t id) { return stored_ids.contains(id); });
  return admin::repeat_server_revocations(*connection, server_credential_ids);
}

void add_directory_argument(CLI::App& command, std::string& directory) {
  command.add_option("DIR", directory, "Directory of the certificate authority")->required();
}

void add_authority_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("init", "Create a cluster's certificate authority");
  const auto directory = std::make_shared<std::string>();
  add_directory_argument(command, *directory);
  set_command_action(command, [directory]() -> Result<void> {
    RETURN_IF_ERROR(net::CertificateAuthority::create(*directory));
    fmt::print("Created a certificate authority in {:?}.\n", *directory);
    return {};
  });
}

void add_issue_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("issue", "Write the credential file of one node");
  command.footer(
      "Example: epochfs credential issue authority --name alice --role client --users 1000 "
      "--groups 100,1000 --output alice.pem");
  const auto options = std::make_shared<IssueOptions>();
  add_directory_argument(command, options->authority_directory);
  command.add_option("--name", options->name, "Name of the node in logs and status")->required();
  command.add_option("--role", options->role_name, "Role of the node")
      ->required()
      ->check(CLI::IsMember({"server", "edge", "client"}));
  command.add_option("--output", options->output_path, "File to create")->required();
  CLI::Option* root =
      command.add_flag("--root", options->may_act_as_root, "Allow acting as root and as everyone");
  const auto add_id_option = [&](const char* name, std::vector<uint32_t>& ids, const char* text) {
    command.add_option(name, ids, text)->delimiter(',')->allow_extra_args(false)->excludes(root);
  };
  add_id_option("--users", options->user_ids, "Comma-separated user ids that it may act for");
  add_id_option("--groups", options->group_ids, "Comma-separated group ids that it may act for");
  set_command_action(command, [options] { return issue_credential(*options); });
}

void add_list_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("list", "List the issued credentials");
  const auto options = std::make_shared<ListOptions>();
  add_directory_argument(command, options->authority_directory);
  command.add_flag("--json", options->is_json, "Print a JSON array");
  command.footer("With --config and --credential, the cluster says which credentials are revoked.");
  add_administrator_options(command, options->config_path, options->credential_path);
  for (const char* name : {"--config", "--credential"}) {
    command.get_option(name)->required(false);
  }
  set_command_action(command, [options, &command] {
    options->has_cluster_option =
        std::ranges::any_of(command.parse_order(), [](const CLI::Option* option) {
          return option->check_name("--config") || option->check_name("--credential");
        });
    return list_credentials(*options);
  });
}

void add_revoke_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "revoke", "Make the cluster refuse a credential that none of its servers uses");
  const auto options = std::make_shared<RevokeOptions>();
  add_directory_argument(command, options->authority_directory);
  command.add_option("ID", options->credential_id, "As `credential list` prints it")->required();
  add_administrator_options(command, options->config_path, options->credential_path);
  set_command_action(command, [options] { return revoke_credential(*options); });
}

}  // namespace

void add_credential_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("credential", "Manage the credentials of a cluster");
  command.require_subcommand(1);
  add_authority_command(command);
  add_issue_command(command);
  add_list_command(command);
  add_revoke_command(command);
}

}  // namespace epochfs::cli
