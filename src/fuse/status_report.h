#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "base/result.h"
#include "client/client_status.h"

// The JSON documents of `epochfs status` and `epochfs recover`, and their text forms.

namespace epochfs {

// Paths are encoded with C escapes, because JSON cannot hold arbitrary bytes.
[[nodiscard]] nlohmann::json encode_discarded_epochs(const DiscardedEpochs& discarded,
                                                     bool includes_paths);
[[nodiscard]] nlohmann::json encode_status(const ClientStatus& status,
                                           const Result<proto::ClusterStatusReply>& cluster,
                                           bool includes_paths);

[[nodiscard]] std::string format_discarded_epochs(const nlohmann::json& discarded);
[[nodiscard]] std::string format_status(const nlohmann::json& status);

}  // namespace epochfs
