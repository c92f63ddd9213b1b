#include "fuse/handlers/recent_usage.h"

#include <chrono>
#include <utility>

namespace epochfs::fuse {
namespace {

constexpr Duration kMaxAge = std::chrono::seconds(1);
constexpr Duration kRenewalAge = std::chrono::milliseconds(250);

}  // namespace

std::optional<client::SpaceUsage> RecentUsage::find_usage(client::Client& client) {
  const Duration age = runtime_.get_time() - report_time_;
  if (!usage_ || age >= kMaxAge) {
    return std::nullopt;
  }
  if (age >= kRenewalAge && !std::exchange(is_renewing_, true)) {
    client.run_operation([this, discard_count = discard_count_](client::Operation& operation) {
      const Result<client::SpaceUsage> usage = operation.get_space_usage();
      is_renewing_ = !usage && usage.error().code == client::kWouldBlock;
      if (usage && discard_count == discard_count_) {
        record_usage(*usage);
      }
    });
  }
  return usage_;
}

void RecentUsage::record_usage(const client::SpaceUsage& usage) {
  usage_ = usage;
  report_time_ = runtime_.get_time();
}

void RecentUsage::discard_usage() {
  usage_.reset();
  ++discard_count_;
}

}  // namespace epochfs::fuse
