#pragma once

#include <fmt/format.h>

#include <utility>

#include "proto/check.pb.h"

namespace epochfs::server {

template <typename... Arguments>
void add_defect(proto::ReplicaCheckReply& report, fmt::format_string<Arguments...> format,
                Arguments&&... arguments) {
  constexpr int kMaxDefectCount = 100;
  if (report.defects_size() < kMaxDefectCount) {
    report.add_defects(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
}

}  // namespace epochfs::server
