#include "client/epoch/batch_folder.h"

#include <algorithm>
#include <deque>
#include <utility>

#include "base/probe.h"
#include "model/epoch_encoding.h"
#include "model/fold.h"

namespace epochfs::client {

BatchFolder::BatchFolder(const Backlog::Epochs::const_iterator& first,
                         const Backlog::Epochs::const_iterator& end) {
  for (auto epoch = first; epoch != end; ++epoch) {
    change_sets_.push_back(epoch->change_set);
    for (const DestroyedObject& object : epoch->destroyed_objects) {
      if (object.creation_sequence >= first->first_sequence) {
        cancelled_ids_.push_back(object.inode_id);
      }
    }
  }
  std::ranges::sort(cancelled_ids_);
}

// The steps go from the newest epoch backwards, so no intermediate result has data that a later
// epoch removes.
std::optional<std::string> BatchFolder::fold_batch(uint64_t step_bytes) const {
  std::string result;
  for (auto next = change_sets_.rbegin(); next != change_sets_.rend();) {
    std::vector<std::shared_ptr<const std::string>> loaded_change_sets;
    std::deque<std::string> buffers;
    std::deque<std::string_view> inputs;
    const uint64_t limit_bytes = std::max<uint64_t>(step_bytes, result.size());
    for (uint64_t size_bytes = 0; next != change_sets_.rend() && size_bytes <= limit_bytes;
         ++next) {
      const auto& change_set = loaded_change_sets.emplace_back((*next)->load_data());
      if (change_set == nullptr) {
        return std::nullopt;
      }
      inputs.push_front(decode_epoch(*change_set, buffers.emplace_back()).value());
      size_bytes += inputs.front().size();
    }
    if (!result.empty()) {
      PROBE("client.batch_folded_in_steps");
      inputs.emplace_back(result);
    }
    ChangeSetFolder folder;
    for (const std::string_view input : inputs) {
      folder.append_change_set(input);
    }
    folder.remove_objects(cancelled_ids_);
    result = std::move(folder).take_serialized_result();
  }
  return result;
}

}  // namespace epochfs::client
