#include "server/packs/pack_writer.h"

#include <xxhash.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/compression.h"
#include "base/probe.h"

namespace epochfs::server {
namespace {

constexpr int kCompressionLevel = 1;
constexpr int kMaxAttemptCount = 3;
// From the first synced copy of a pack to its last one.
constexpr Duration kStragglerTimeout = std::chrono::seconds(1);

class PackWrite : public std::enable_shared_from_this<PackWrite> {
 public:
  using Callback = std::function<void(std::optional<proto::PackRecord>)>;

  PackWrite(PackContext& context, PackInput input, Callback on_done, int attempt_number)
      : context_(context),
        input_(std::move(input)),
        on_done_(std::move(on_done)),
        attempt_number_(attempt_number) {}

  void start_write() {
    context_.shard.get_runtime().run_in_background(
        std::bind_front(&PackWrite::encode_blocks, shared_from_this()),
        context_.lifetime.guard_callback(
            std::bind_front(&PackWrite::send_copies, shared_from_this())));
  }

 private:
  void encode_blocks() {
    request_.set_operation(proto::PACK_OPERATION_WRITE);
    uint32_t offset = 0;
    for (const PackInput::Block& block : input_.blocks) {
      proto::PackRange& range = *request_.add_ranges();
      std::optional<std::string> frame = compress_data(block.data, kCompressionLevel);
      range.set_data(frame ? *std::move(frame) : std::string(block.data));
      range.set_offset(offset);
      range.set_size_bytes(range.data().size());
      offset += range.size_bytes();
      pack_.add_length_bytes(block.data.size());
      pack_.add_stored_bytes(range.size_bytes());
      pack_.add_checksums(XXH3_64bits(range.data().data(), range.size_bytes()));
      pack_.add_inode_ids(block.inode_id);
      pack_.add_block_indexes(block.block_index);
    }
  }

  void send_copies() {
    std::vector<ServerId> server_ids = context_.list_destinations();
    if (server_ids.size() < context_.get_copy_count()) {
      PROBE("packs.too_few_servers");
      on_done_(std::nullopt);
      return;
    }
    server_ids.resize(context_.get_copy_count());
    pack_.set_pack_id(context_.next_pack_id++);
    pack_.mutable_server_ids()->Assign(server_ids.begin(), server_ids.end());
    context_.unrecorded_packs[pack_.pack_id()] = pack_;
    request_.set_pack_id(pack_.pack_id());
    const auto message = context_.transport.make_message(std::move(request_));
    for (const ServerId server_id : server_ids) {
      pending_ids_.insert(server_id);
      context_.transport.send_message(
          server_id, message,
          std::bind_front(&PackWrite::handle_reply, shared_from_this(), server_id));
    }
  }

  void handle_reply(ServerId server_id, const Result<proto::PackReply>& reply) {
    pending_ids_.erase(server_id);
    if (on_done_ == nullptr) {
      release_copy(server_id);
    } else if (!reply ||
               !std::ranges::all_of(pack_.server_ids(),
                                    std::bind_front(&PackContext::is_target, &context_))) {
      abandon_pack();
    } else if (pending_ids_.empty()) {
      context_.unrecorded_packs.erase(pack_.pack_id());
      input_ = {};
      std::exchange(on_done_, nullptr)(pack_);
    } else {
      context_.shard.get_runtime().start_timer(
          kStragglerTimeout, context_.lifetime.guard_callback([weak_write = weak_from_this()] {
            if (const auto write = weak_write.lock(); write && write->on_done_ != nullptr) {
              write->abandon_pack();
            }
          }));
    }
  }

  void abandon_pack() {
    PROBE("packs.write_abandoned");
    context_.unrecorded_packs.erase(pack_.pack_id());
    for (const ServerId server_id : pack_.server_ids()) {
      if (pending_ids_.contains(server_id)) {
        context_.transport.suspect_server(server_id);
      } else {
        release_copy(server_id);
      }
    }
    if (attempt_number_ == kMaxAttemptCount) {
      std::exchange(on_done_, nullptr)(std::nullopt);
    } else {
      std::make_shared<PackWrite>(context_, std::move(input_), std::exchange(on_done_, nullptr),
                                  attempt_number_ + 1)
          ->start_write();
    }
  }

  void release_copy(ServerId server_id) const {
    context_.get_records().put_record(
        encode_pack_index_key(PackIndex::kReleasedCopy, {server_id, pack_.pack_id()}), {});
  }

  PackContext& context_;
  PackInput input_;
  Callback on_done_;  // Null once the pack is finished or abandoned.
  const int attempt_number_;
  proto::PackRecord pack_;
  proto::PackRequest request_;
  std::set<ServerId> pending_ids_;
};

}  // namespace

void write_pack(PackContext& context, PackInput input, PackWrite::Callback on_done) {
  std::make_shared<PackWrite>(context, std::move(input), std::move(on_done), 1)->start_write();
}

proto::PackReference make_pack_reference(const proto::PackRecord& pack, int slot_index) {
  proto::PackReference reference;
  reference.set_pack_id(pack.pack_id());
  reference.set_slot_index(slot_index);
  reference.set_length_bytes(pack.length_bytes(slot_index));
  reference.set_checksum(pack.checksums(slot_index));
  return reference;
}

}  // namespace epochfs::server
