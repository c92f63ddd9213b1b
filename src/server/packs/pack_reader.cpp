#include "server/packs/pack_reader.h"

#include <algorithm>
#include <map>
#include <memory>
#include <utility>

#include "base/check.h"
#include "base/compression.h"
#include "base/probe.h"
#include "model/limits.h"
#include "server/participant/block_format.h"
#include "server/participant/block_records.h"

namespace epochfs::server {
namespace {

// After this long without a reply, the next copy is read too.
constexpr Duration kHedgeDelay = std::chrono::milliseconds(300);
// Decoding this many blocks takes less time than two switches of threads.
constexpr size_t kMaxInlineDecodedCount = 2;

class SlotFetch : public std::enable_shared_from_this<SlotFetch> {
 public:
  SlotFetch(PackContext& context, const proto::PackRecord& pack, std::span<const int> slot_indexes,
            std::function<void(FetchedSlots)> on_done)
      : context_(context),
        request_(make_pack_request(proto::PACK_OPERATION_READ, pack, slot_indexes)),
        server_ids_(pack.server_ids().begin(), pack.server_ids().end()),
        on_done_(std::move(on_done)) {
    result_.data.resize(slot_indexes.size());
    std::ranges::stable_sort(server_ids_, {}, [&](ServerId server_id) {
      return std::pair(context.transport.is_suspect(server_id),
                       server_id != context.options.server_id);
    });
  }

  void read_next_copy() {
    const ServerId server_id = server_ids_[sent_count_++];
    context_.transport.send_request(
        server_id, request_,
        std::bind_front(&SlotFetch::handle_reply, shared_from_this(), server_id));
    if (sent_count_ == server_ids_.size()) {
      return;
    }
    context_.shard.get_runtime().start_timer(
        kHedgeDelay, context_.lifetime.guard_callback(
                         [weak_fetch = weak_from_this(), server_id, sent_count = sent_count_] {
                           const auto fetch = weak_fetch.lock();
                           if (fetch && fetch->on_done_ && fetch->sent_count_ == sent_count) {
                             PROBE("packs.read_hedged");
                             fetch->context_.transport.suspect_server(server_id);
                             fetch->read_next_copy();
                           }
                         }));
  }

 private:
  void handle_reply(ServerId server_id, Result<proto::PackReply> reply) {
    if (on_done_ == nullptr) {
      return;
    }
    if (reply && reply->data_size() == request_.ranges_size()) {
      context_.record_damage(server_id, request_.pack_id(), *reply);
      for (int index = 0; index < reply->data_size(); ++index) {
        if (result_.data[index].empty()) {
          result_.data[index] = std::move(*reply->mutable_data(index));
        }
      }
    } else {
      result_.has_silent_server = true;
    }
    if (++reply_count_ == server_ids_.size() ||
        std::ranges::none_of(result_.data, &std::string::empty)) {
      std::exchange(on_done_, nullptr)(std::move(result_));
    } else if (sent_count_ < server_ids_.size()) {
      read_next_copy();
    }
  }

  PackContext& context_;
  const proto::PackRequest request_;
  std::vector<ServerId> server_ids_;  // In the order of their use.
  std::function<void(FetchedSlots)> on_done_;
  FetchedSlots result_;
  size_t sent_count_ = 0;
  size_t reply_count_ = 0;
};

// `block.data` is the stored form of its packed content.
void decode_packed_block(const proto::PackedBlock& packed, proto::Block& block) {
  std::string& data = *block.mutable_data();
  if (data.size() < packed.content().length_bytes()) {
    const std::string frame = std::exchange(data, {});
    CHECK(decompress_data(frame, kBlockBytes, data).has_value(),
          "a verified slot of pack_id={:x} is no zstd frame", packed.content().pack_id());
  }
  for (const std::string& patch : packed.patches()) {
    apply_block_patch(data, patch);
  }
  block.clear_packed_content();
  if (!packed.salt().empty()) {
    replace_data_with_cache_key(packed.salt(), block);
  }
}

struct BlockRead {
  void store_slots(const PackContext& context, PackId pack_id, FetchedSlots slots) {
    for (size_t index = 0; index < slots.data.size(); ++index) {
      const int block_index = block_indexes_by_pack[pack_id][index];
      proto::Block& block = *reply.mutable_blocks(block_index);
      block.set_data(std::move(slots.data[index]));
      if (!block.data().empty()) {
        continue;
      }
      const std::optional<proto::PackRecord> pack = load_pack(context.get_records(), pack_id);
      const bool is_lost = pack_id == kLostPackId ||
                           (!slots.has_silent_server && pack &&
                            is_slot_live(*pack, packed_blocks[block_index].content().slot_index()));
      result = make_error(is_lost ? std::errc::io_error : storage::kRepairPendingErrorCode,
                          "no server has an intact copy of inode_id={} block_index={}",
                          block.inode_id(), block.block_index());
    }
  }

  void decode_blocks() {
    for (auto packed = packed_blocks.begin(); result && packed != packed_blocks.end(); ++packed) {
      decode_packed_block(packed->second, *reply.mutable_blocks(packed->first));
    }
  }

  proto::ReadBlocksReply reply;
  // Both refer to the blocks by their index in `reply`.
  std::map<int, proto::PackedBlock> packed_blocks;
  std::map<PackId, std::vector<int>> block_indexes_by_pack;
  Result<void> result;
};

}  // namespace

void fetch_slots(PackContext& context, const proto::PackRecord& pack,
                 std::span<const int> slot_indexes, std::function<void(FetchedSlots)> on_done) {
  std::make_shared<SlotFetch>(context, pack, slot_indexes, std::move(on_done))->read_next_copy();
}

void read_packed_blocks(PackContext& context, proto::ReadBlocksReply reply,
                        std::function<void(Result<proto::ReadBlocksReply>)> on_done) {
  const auto read = std::make_shared<BlockRead>();
  read->reply = std::move(reply);
  for (int index = 0; index < read->reply.blocks_size(); ++index) {
    if (const std::string& bytes = read->reply.blocks(index).packed_content(); !bytes.empty()) {
      proto::PackedBlock& packed = read->packed_blocks[index];
      CHECK(packed.ParseFromString(bytes));
      read->block_indexes_by_pack[packed.content().pack_id()].push_back(index);
    }
  }
  const Task finish_read = context.lifetime.guard_callback([read, on_done = std::move(on_done)] {
    on_done(read->result.map([&] { return std::move(read->reply); }));
  });
  const Task count_down = make_countdown(read->block_indexes_by_pack.size(), [&context, read,
                                                                              finish_read] {
    if (read->packed_blocks.size() <= kMaxInlineDecodedCount) {
      read->decode_blocks();
      context.shard.get_runtime().post_task(finish_read);
    } else {
      context.shard.get_runtime().run_in_background([read] { read->decode_blocks(); }, finish_read);
    }
  });
  for (const auto& [pack_id, block_indexes] : read->block_indexes_by_pack) {
    const auto on_fetched = [&context, read, count_down, pack_id = pack_id](FetchedSlots slots) {
      read->store_slots(context, pack_id, std::move(slots));
      count_down();
    };
    std::vector<int> slot_indexes;
    for (const int block_index : block_indexes) {
      slot_indexes.push_back(read->packed_blocks[block_index].content().slot_index());
    }
    if (const std::optional<proto::PackRecord> pack = load_pack(context.get_records(), pack_id)) {
      fetch_slots(context, *pack, slot_indexes, on_fetched);
    } else {
      on_fetched({.data = std::vector<std::string>(slot_indexes.size())});
    }
  }
}

}  // namespace epochfs::server
