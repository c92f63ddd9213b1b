#include "admin/store_report.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <ctime>
#include <optional>
#include <vector>

#include "config/quantity.h"

namespace epochfs::admin {

using Json = nlohmann::ordered_json;

Json describe_stores(const proto::ShardReport& report) {
  std::vector<proto::StoreHealth> stores(report.stores().begin(), report.stores().end());
  std::ranges::sort(stores, {}, &proto::StoreHealth::server_id);
  Json descriptions = Json::array();
  for (const proto::StoreHealth& store : stores) {
    descriptions.push_back({{"server", store.server_id()},
                            {"damaged_interval_count", store.damaged_interval_count()},
                            {"needs_replacement", store.needs_replacement()},
                            {"has_old_repair", store.origin() == proto::STORE_ORIGIN_OLD_REPAIR},
                            {"is_suspect_copy", store.origin() == proto::STORE_ORIGIN_SUSPECT_COPY},
                            {"is_scrubbing", store.is_scrubbing()},
                            {"scrubbed_bytes", store.scrubbed_bytes()},
                            {"scrub_finish_time", store.scrub_finish_time_ns() / 1'000'000'000}});
  }
  return descriptions;
}

std::string format_stores(const Json& shards) {
  std::string rows;
  std::optional<std::time_t> oldest_finish_time;
  for (const Json& shard : shards) {
    for (const Json& store : shard["stores"]) {
      const std::time_t finish_time = store["scrub_finish_time"];
      oldest_finish_time = std::min(finish_time, oldest_finish_time.value_or(finish_time));
      if (store["is_scrubbing"] || store["has_old_repair"] || store["is_suspect_copy"] ||
          store["damaged_interval_count"] != 0) {
        rows += fmt::format(
            "{:<7}{:<8}{:<12}{}{}{}{}\n", shard["id"].dump(), store["server"].dump(),
            store["is_scrubbing"] ? config::format_size_bytes(store["scrubbed_bytes"]) : "-",
            store["damaged_interval_count"].dump(),
            store["needs_replacement"] ? "; waits for a replacement" : "",
            store["has_old_repair"] ? "; repaired by release 0.4.0, see damage.md" : "",
            store["is_suspect_copy"] ? "; may be a copy of a repair by release 0.4.0, see damage.md"
                                     : "");
      }
    }
  }
  std::string text = rows.empty() ? "" : "\nSHARD  SERVER  SCRUBBED    DAMAGED INTERVALS\n" + rows;
  if (oldest_finish_time.value_or(0) != 0) {
    text +=
        fmt::format("\nOldest finished scrub: {:%F %R} UTC\n", fmt::gmtime(*oldest_finish_time));
  }
  return text;
}

}  // namespace epochfs::admin
