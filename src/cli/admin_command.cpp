#include "cli/admin_command.h"

#include <fmt/ranges.h>
#include <sys/stat.h>

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "admin/edge_leases.h"
#include "admin/epoch_export.h"
#include "admin/eviction.h"
#include "config/cluster_config.h"
#include "model/session_phase.h"

namespace epochfs::cli {
namespace {

struct AdminOptions {
  std::filesystem::path config_path;
  std::filesystem::path credential_path;
  SessionId session_id = 0;
  std::string site_name;
  std::filesystem::path output_directory;
};

using AdminAction = Result<void> (*)(admin::AdminConnection&, const AdminOptions&);

Result<void> check_all_shards_answered(const admin::SessionList& list) {
  if (!list.unanswered_shard_ids.empty()) {
    return make_error(std::errc::timed_out,
                      "the sessions of shards {} are unknown: no leader answers",
                      list.unanswered_shard_ids);
  }
  return {};
}

Result<void> print_sessions(admin::AdminConnection& connection, const AdminOptions& /*options*/) {
  ASSIGN_OR_RETURN(const admin::SessionList list, admin::list_sessions(connection));
  fmt::print("{:<20} {:<10} {:<16} {}\n", "SESSION", "PHASE", "SITE", "CLIENT");
  for (const proto::SessionSummary& session : list.sessions) {
    fmt::print("{:<20} {:<10} {:<16?} {:?}\n", session.state().session_id(),
               get_phase_name(session.state()), session.site_name(), session.client_name());
  }
  return check_all_shards_answered(list);
}

Result<void> check_site(admin::AdminConnection& connection, const AdminOptions& options) {
  if (find_site(connection.get_cluster_map(), options.site_name) == nullptr) {
    connection.refresh_cluster_map();
  }
  if (find_site(connection.get_cluster_map(), options.site_name) == nullptr) {
    return make_error(std::errc::invalid_argument, "--site {:?} is not a site of {}",
                      options.site_name, options.config_path.string());
  }
  return {};
}

Result<void> print_leases(admin::AdminConnection& connection, const AdminOptions& options) {
  connection.refresh_cluster_map();  // An outdated map lacks the added shards.
  RETURN_IF_ERROR(check_site(connection, options));
  ASSIGN_OR_RETURN(const admin::SessionList list, admin::list_sessions(connection));
  RETURN_IF_ERROR(check_all_shards_answered(list));
  std::vector<SessionId> session_ids;
  for (const proto::SessionSummary& session : list.sessions) {
    if (session.site_name() == options.site_name) {
      session_ids.push_back(session.state().session_id());
    }
  }
  ASSIGN_OR_RETURN(const std::vector<admin::LeasedPath> paths,
                   admin::list_edge_leases(connection, session_ids));
  fmt::print("{:<20} {}\n", "SESSION", "PATH");
  for (const auto& [path, session_id] : paths) {
    fmt::print("{:<20} {:?}\n", session_id, path);
  }
  return {};
}

Result<void> evict_and_report(admin::AdminConnection& connection, SessionId session_id) {
  ASSIGN_OR_RETURN(const proto::SessionState state, admin::evict_session(connection, session_id));
  if (state.is_evicted()) {
    fmt::print(
        "Evicted session {} after mutation {}. Its edges keep any later ones for `epochfs "
        "admin export`.\n",
        session_id, state.committed_sequence());
  } else {
    fmt::print("Session {} has ended by itself.\n", session_id);
  }
  return {};
}

Result<void> evict_sessions(admin::AdminConnection& connection, const AdminOptions& options) {
  if (options.site_name.empty()) {
    return evict_and_report(connection, options.session_id);
  }
  RETURN_IF_ERROR(check_site(connection, options));
  ASSIGN_OR_RETURN(const admin::SessionList list, admin::list_sessions(connection));
  size_t failure_count = 0;
  for (const proto::SessionSummary& session : list.sessions) {
    if (session.site_name() != options.site_name) {
      continue;
    }
    if (const auto result = evict_and_report(connection, session.state().session_id()); !result) {
      fmt::print("Not evicted: {}\n", result.error().message);
      ++failure_count;
    }
  }
  if (failure_count != 0) {
    return make_error(std::errc::device_or_resource_busy, "{} sessions were not evicted",
                      failure_count);
  }
  return check_all_shards_answered(list);
}

Result<void> export_session(admin::AdminConnection& connection, const AdminOptions& options) {
  ASSIGN_OR_RETURN(const admin::SessionList list, admin::list_sessions(connection));
  const auto session = std::ranges::find_if(list.sessions, [&](const auto& summary) {
    return summary.state().session_id() == options.session_id && summary.state().is_evicted();
  });
  if (session == list.sessions.end()) {
    RETURN_IF_ERROR(check_all_shards_answered(list));
    return make_error(std::errc::invalid_argument, "--session {} keeps no evicted epochs",
                      options.session_id);
  }
  ASSIGN_OR_RETURN(const admin::EvictedEpochs epochs,
                   admin::read_evicted_epochs(connection, session->state()));
  if (epochs.epoch_count != 0 || epochs.is_complete) {
    if (::mkdir(options.output_directory.c_str(), S_IRWXU) != 0) {
      return make_system_error(
          fmt::format("cannot create --output {:?}", options.output_directory.string()));
    }
    ASSIGN_OR_RETURN(
        const admin::ExportSummary summary,
        admin::export_changes(connection, epochs.net_effect, options.output_directory));
    fmt::print("Exported {} epochs: {} changed objects, {} complete and {} partial files.\n",
               epochs.epoch_count, summary.change_count, summary.complete_file_count,
               summary.partial_file_count);
    if (summary.read_error) {
      return make_error(summary.read_error->code,
                        "the export lacks committed paths and data: {}. Repeat it with another "
                        "--output before `admin discard`",
                        summary.read_error->message);
    }
  }
  if (!epochs.is_complete) {
    return make_error(
        std::errc::timed_out,
        "the export is incomplete: too few edges of site {:?} answer with the session's log",
        session->site_name());
  }
  return {};
}

Result<void> discard_session(admin::AdminConnection& connection, const AdminOptions& options) {
  RETURN_IF_ERROR(admin::discard_evicted_epochs(connection, options.session_id));
  fmt::print("Each edge discards the epochs of session {} once it is reachable.\n",
             options.session_id);
  return {};
}

CLI::App& add_action(CLI::App& parent, const std::shared_ptr<AdminOptions>& options,
                     const std::string& name, const std::string& description, AdminAction action) {
  return add_admin_subcommand(parent, name, description, options->config_path,
                              options->credential_path,
                              [options, action](admin::AdminConnection& connection) {
                                return action(connection, *options);
                              });
}

}  // namespace

CLI::App& add_admin_subcommand(CLI::App& admin, const std::string& name,
                               const std::string& description, std::filesystem::path& config_path,
                               std::filesystem::path& credential_path,
                               std::function<Result<void>(admin::AdminConnection&)> action) {
  CLI::App& command = *admin.add_subcommand(name, description);
  add_administrator_options(command, config_path, credential_path);
  set_command_action(command, [&, action = std::move(action)]() -> Result<void> {
    ASSIGN_OR_RETURN(config::ClusterConfig config, config::load_cluster_config(config_path));
    ASSIGN_OR_RETURN(const std::unique_ptr<admin::AdminConnection> connection,
                     admin::AdminConnection::create(std::move(config), credential_path));
    return action(*connection);
  });
  return command;
}

void add_admin_command(CLI::App& parent) {
  CLI::App& admin = *parent.add_subcommand("admin", "Administer a running cluster");
  admin.require_subcommand(1);
  add_membership_commands(admin);
  const auto options = std::make_shared<AdminOptions>();
  const auto add_session_option = [&](CLI::App& command) {
    return command.add_option("--session", options->session_id, "As `admin sessions` prints it")
        ->type_name("ID");
  };
  add_action(admin, options, "sessions", "List the sessions", print_sessions);
  add_action(admin, options, "leases", "List the paths that a cut of a site would block",
             print_leases)
      .add_option("--site", options->site_name, "The site")
      ->type_name("NAME")
      ->required();

  CLI::App& evict =
      add_action(admin, options, "evict",
                 "Free the leases of expired sessions without waiting for their unreachable edges",
                 evict_sessions);
  CLI::App& selection = *evict.add_option_group("Sessions");
  add_session_option(selection);
  selection.add_option("--site", options->site_name, "All sessions of this site")
      ->type_name("NAME");
  selection.require_option(1);

  CLI::App& export_command = add_action(
      admin, options, "export", "Write the epochs of an evicted session as files", export_session);
  add_session_option(export_command)->required();
  export_command.add_option("--output", options->output_directory, "A directory to create")
      ->type_name("DIR")
      ->required();

  add_session_option(
      add_action(admin, options, "discard",
                 "Delete the epochs of an evicted or recovered session from its edges",
                 discard_session))
      ->required();
}

}  // namespace epochfs::cli
