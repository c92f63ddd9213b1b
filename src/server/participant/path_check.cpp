#include "server/participant/path_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <functional>
#include <utility>

#include "base/probe.h"
#include "model/known_objects.h"
#include "model/limits.h"

namespace epochfs::server {
namespace {

using Verdict = AncestorWalk::Verdict;

// From this hop on, requests detect a cycle. Earlier, concurrent moves could imitate one.
constexpr uint32_t kMinCycleHopCount = 2048;
constexpr int kMaxOutdatedCount = 8;
constexpr Duration kStallTimeout = std::chrono::seconds(1);

// Brent's algorithm. Shards that were restored from different copies can hold a cycle. Returns
// false if `request` has the directories of the marked hop, and otherwise sets its marker.
bool advance_cycle_marker(uint64_t marker, proto::SearchCheckRequest& request) {
  if (request.hop_count() < kMinCycleHopCount) {
    return true;
  }
  const uint64_t hash =
      get_entry_position(fmt::format("{} {}", fmt::join(request.required_directory_ids(), ","),
                                     fmt::join(request.optional_directory_ids(), ",")));
  request.set_cycle_marker(std::has_single_bit(request.hop_count()) ? hash : marker);
  return hash != marker;
}

}  // namespace

PathCheck::PathCheck(ShardContext& context, const ShardTables& tables, ChangeLog& changes,
                     PathQuery query, Task on_answered)
    : context_(context),
      tables_(tables),
      changes_(changes),
      query_(std::move(query)),
      on_answered_(std::move(on_answered)),
      stall_timer_(context.get_runtime()) {}

bool PathCheck::decide_paths(std::vector<InodeId>& contested_ids) {
  if (!calls_.empty()) {
    return false;
  }
  bool is_decided = judge_required_objects();
  if (are_answers_outdated()) {
    record_outdated_answers();
    forget_answers();
    is_decided = judge_required_objects();
  } else if (is_round_optional_ && !is_decided) {
    has_optional_round_failed_ = true;
    forget_answers();
    is_decided = judge_required_objects();
  }
  if (!is_decided && start_optional_round()) {
    return false;
  }
  is_round_optional_ = false;
  if (!is_decided && !walk_->get_contested_ids().empty()) {
    PROBE("participant.ancestor_contested");
    contested_ids = walk_->get_contested_ids();
    return false;
  }
  const absl::btree_set<InodeId> required_ids =
      is_decided ? absl::btree_set<InodeId>() : walk_->get_unknown_ids();
  for (const InodeId inode_id : query_.optional_ids) {
    walk_->judge_object(inode_id);
  }
  // Optional objects get one round of calls, so that they cannot delay the request for ever.
  if (is_decided && (observation_ || walk_->get_unknown_ids().empty())) {
    if (has_changed_access()) {
      judge_required_objects();  // Forgets the verdicts of the optional objects.
    }
    return true;
  }
  request_answers(required_ids);
  return false;
}

// One searchable path suffices, and a recall for another link of the file can last as long as its
// holder is cut off. So the other shards first report the paths that need no recall.
bool PathCheck::start_optional_round() {
  if (has_optional_round_failed_ || outdated_count_ >= kMaxOutdatedCount || observation_ ||
      !walk_->has_hard_link(Verdict::kUndecided) || walk_->get_unknown_ids().empty()) {
    return false;
  }
  is_round_optional_ = true;
  for (const InodeId inode_id : query_.optional_ids) {
    walk_->judge_object(inode_id);
  }
  request_answers(/*required_ids=*/{});
  return true;
}

void PathCheck::forget_answers() {
  is_round_optional_ = false;
  calls_.clear();
  walk_.reset();
  answers_.clear();
  observation_.reset();
}

bool PathCheck::is_reachable(InodeId inode_id) const { return walk_->has_reached(inode_id); }

proto::SearchCheckReply PathCheck::describe_directories() {
  proto::SearchCheckReply reply;
  const auto add_directory = [&](InodeId inode_id) {
    if (std::optional<proto::SearchableDirectory> directory = walk_->describe_directory(inode_id)) {
      *reply.add_directories() = *std::move(directory);
    }
  };
  for (const KeyRange& range : query_.required_ranges) {
    add_directory(range.begin.inode_id);
  }
  std::ranges::for_each(query_.optional_ids, add_directory);
  return reply;
}

bool PathCheck::is_unchanged(InodeId inode_id) const {
  return !has_changed(make_object_range(inode_id));
}

bool PathCheck::judge_required_objects() {
  walk_ = std::make_unique<AncestorWalk>(tables_, context_.get_shard_id(), query_.session_id,
                                         CredentialRights(query_.credential), answers_);
  walk_->set_committed_object(query_.committed_id);
  walk_->set_proven_object(query_.proven_id);
  for (const KeyRange& range : query_.required_ranges) {
    walk_->add_known_name(range);
  }
  for (const proto::Lease& hint : query_.entry_hints) {
    walk_->add_known_name(get_range(hint));
  }
  if (query_.hop_count != 0) {
    walk_->set_continuation();
  }
  bool is_decided = true;
  for (const KeyRange& range : query_.required_ranges) {
    is_decided = walk_->judge_object(range.begin.inode_id) != Verdict::kUndecided && is_decided;
  }
  return is_decided;
}

bool PathCheck::has_changed(const KeyRange& range) const {
  return observation_ && observation_->has_changed(range, query_.session_id);
}

bool PathCheck::are_answers_outdated() const {
  return std::ranges::any_of(query_.required_ranges,
                             std::bind_front(&PathCheck::has_changed, this)) ||
         has_changed_access();
}

void PathCheck::record_outdated_answers() {
  PROBE("participant.search_check_outdated");
  // The writer of a committed status may answer no recall of it until this request is answered.
  if (++outdated_count_ % kMaxOutdatedCount != 0 || query_.committed_id != 0) {
    return;
  }
  for (const KeyRange& range : query_.required_ranges) {
    if (has_changed(range) && range.contains(Key{range.begin.inode_id, kStatusPosition})) {
      changing_ids_.push_back(range.begin.inode_id);
    }
  }
}

bool PathCheck::has_changed_access() const {
  return observation_ && std::ranges::any_of(walk_->list_visited_ids(), [&](InodeId inode_id) {
           return has_changed(make_key_range(inode_id, kAccessPosition));
         });
}

void PathCheck::request_answers(const absl::btree_set<InodeId>& required_ids) {
  PROBE("participant.search_check_sent");
  if (!observation_) {
    observation_.emplace(changes_);
  }
  std::map<ShardId, proto::PeerRequest> requests;
  for (const InodeId inode_id : walk_->get_unknown_ids()) {
    const bool is_required = required_ids.contains(inode_id);
    if (is_required) {
      answers_.try_emplace(inode_id);  // Not searchable, unless the reply lists it.
    }
    proto::SearchCheckRequest& request = *requests[get_shard_id(inode_id)].mutable_search_check();
    (is_required ? request.mutable_required_directory_ids()
                 : request.mutable_optional_directory_ids())
        ->Add(inode_id);
  }
  for (auto& [shard_id, peer_request] : requests) {
    proto::SearchCheckRequest& request = *peer_request.mutable_search_check();
    request.set_session_id(query_.session_id);
    *request.mutable_credential() = query_.credential;
    request.set_priority(query_.priority);
    request.set_hop_count(query_.hop_count + 1);
    *request.mutable_entry_hints() = query_.entry_hints;
    if (!advance_cycle_marker(query_.cycle_marker, request)) {
      continue;
    }
    calls_[shard_id] =
        context_.call_shard(shard_id, std::move(peer_request),
                            std::bind_front(&PathCheck::handle_answer, this, shard_id));
  }
  if (calls_.empty()) {
    on_answered_();
  } else {
    stall_timer_.start_once(kStallTimeout, [this] { handle_stall(); });
  }
}

void PathCheck::handle_answer(ShardId shard_id, const proto::PeerReply& reply) {
  for (const proto::SearchableDirectory& directory : reply.search_check().directories()) {
    answers_[directory.inode_id()] = directory;
  }
  calls_.erase(shard_id);
  if (calls_.empty()) {
    stall_timer_.cancel();
    on_answered_();
  } else if (is_stalled()) {
    handle_stall();
  }
}

// The shard of another link may have no leader. Cancels the calls if the answers so far suffice.
// decide_paths still checks that those are current.
void PathCheck::handle_stall() {
  judge_required_objects();
  if (walk_->has_hard_link(Verdict::kReachable) &&
      std::ranges::all_of(query_.required_ranges, [this](const KeyRange& range) {
        return walk_->has_reached(range.begin.inode_id);
      })) {
    absl::erase_if(answers_, [this](const auto& answer) {
      return !answer.second && calls_.contains(get_shard_id(answer.first));
    });
    calls_.clear();
  }
  on_answered_();
}

PathQuery make_path_query(const proto::RelayedRequest& relayed) {
  const proto::AcquireRequest& acquire = relayed.request().acquire();
  PathQuery query{relayed.request().session_id(), relayed.credential(), acquire.priority()};
  query.entry_hints = acquire.entry_hints();
  for (const proto::Lease& lease : acquire.required()) {
    query.required_ranges.push_back(get_range(lease));
  }
  for (const proto::Lease& lease : acquire.desired()) {
    query.optional_ids.push_back(lease.begin_inode_id());
  }
  const auto& root_ids = acquire.prefetch().root_inode_ids();
  query.optional_ids.insert(
      query.optional_ids.end(), root_ids.begin(),
      root_ids.begin() + std::min<int>(root_ids.size(), kMaxGrantRecordCount));
  for (const KnownObject& object : decode_known_objects(acquire.prefetch().known_objects())) {
    query.optional_ids.push_back(object.inode_id);
  }
  for (const proto::BlockRange& range : relayed.request().read_blocks().ranges()) {
    query.required_ranges.push_back(make_key_range(range.inode_id(), kStatusPosition));
  }
  const auto& status_ids = acquire.committed_status_ids();
  if (status_ids.size() == 1 && query.required_ranges.empty() && query.optional_ids.empty()) {
    query.committed_id = status_ids[0];
    query.required_ranges.push_back(make_object_range(query.committed_id));
  }
  query.optional_ids.insert(query.optional_ids.end(), status_ids.begin(), status_ids.end());
  return query;
}

PathQuery make_path_query(const proto::SearchCheckRequest& request) {
  PathQuery query{request.session_id(), request.credential(), request.priority(),
                  request.hop_count()};
  query.entry_hints = request.entry_hints();
  query.cycle_marker = request.cycle_marker();
  for (const InodeId inode_id : request.required_directory_ids()) {
    query.required_ranges.push_back(make_key_range(inode_id, kAccessPosition));
  }
  query.optional_ids.assign(request.optional_directory_ids().begin(),
                            request.optional_directory_ids().end());
  return query;
}

}  // namespace epochfs::server
