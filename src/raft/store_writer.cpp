#include "raft/store_writer.h"

#include <mutex>
#include <utility>

#include "storage/damage_registry.h"

namespace epochfs::raft {
namespace {

void perform_write(storage::KeyValueStore& store, StoreWriter::Write& write) {
  // The batch is freed on this thread.
  const proto::WriteBatch batch = std::move(write.batch);
  if (write.erases_all) {
    store.erase_all();
  }
  if (write.is_suspect_copy &&
      store.get_damage().get_origin() != proto::STORE_ORIGIN_SUSPECT_COPY) {
    store.get_damage().mark_as_suspect_copy();
  }
  if (write.repaired_interval) {
    store.repair_interval(*write.repaired_interval, batch);
  } else {
    store.apply_batch(batch);
  }
  if (write.damaged_interval) {
    store.get_damage().add_interval(*write.damaged_interval);
  }
}

}  // namespace

StoreWriter::~StoreWriter() {
  const std::scoped_lock lock(gate_->mutex);
  gate_->is_closed = true;
}

void StoreWriter::add_write(Write write) {
  queued_writes_.push_back(std::move(write));
  start_queued_writes();
}

void StoreWriter::flush_in_background(Task on_flushed) {
  use_store_in_background([&store = store_] { store.flush_batches(); }, std::move(on_flushed));
}

void StoreWriter::start_queued_writes() {
  if (queued_writes_.empty() || std::exchange(is_writing_, true)) {
    return;
  }
  const auto writes = std::make_shared<std::vector<Write>>(std::exchange(queued_writes_, {}));
  use_store_in_background(
      [&store = store_, writes] {
        for (Write& write : *writes) {
          perform_write(store, write);
        }
      },
      [this, writes] {
        is_writing_ = false;
        busy_tick_count_ = 0;
        start_queued_writes();
        for (const Write& write : *writes) {
          if (write.on_written) {
            write.on_written();
          }
        }
      });
}

void StoreWriter::use_store_in_background(Task work, Task on_done) {
  runtime_.run_in_background(
      [gate = gate_, work = std::move(work)] {
        const std::shared_lock lock(gate->mutex);
        if (!gate->is_closed) {
          work();
        }
      },
      lifetime_.guard_callback(std::move(on_done)));
}

}  // namespace epochfs::raft
