#pragma once

#include "cli/command.h"
#include "local_cluster/local_cluster.h"

namespace epochfs::cli {

// Adds the options that describe a new local cluster. `options` holds their defaults.
void add_local_cluster_options(CLI::App& command, local_cluster::LocalClusterOptions& options);

}  // namespace epochfs::cli
