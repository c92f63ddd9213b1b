#pragma once

#include <nlohmann/json.hpp>
#include <string>

// The text forms of the documents of fuse/status_report.h.

namespace epochfs::mount {

[[nodiscard]] std::string format_discarded_epochs(const nlohmann::json& discarded);
[[nodiscard]] std::string format_status(const nlohmann::json& status);

}  // namespace epochfs::mount
