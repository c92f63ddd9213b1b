#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "client/client_status.h"
#include "client/inspection.h"

// The JSON documents of `epochfs status` and `epochfs recover`.

namespace epochfs::mount {

// Paths are encoded with C escapes, because JSON cannot hold arbitrary bytes.
[[nodiscard]] nlohmann::json encode_discarded_epochs(const client::DiscardedEpochs& discarded,
                                                     bool includes_paths);
// `path_names` are those that `inspection` was made for.
[[nodiscard]] nlohmann::json encode_status(const client::ClientStatus& status,
                                           const client::Inspection& inspection,
                                           const std::vector<std::string>& path_names,
                                           bool includes_paths);

}  // namespace epochfs::mount
