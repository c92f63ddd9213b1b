// Compares record layouts on the write path of a shard. Prints the cost of one operation.

#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "base/check.h"
#include "replica_pipeline.h"
#include "storage/binary_struct.h"

namespace epochfs::storage {
namespace {

constexpr uint64_t kClientCount = 600;
constexpr uint64_t kFilesPerDirectory = 50;
constexpr uint64_t kBatchOperationCount = 1000;
constexpr uint64_t kSmallBatchCount = 1200;
constexpr uint64_t kSmallBatchFileCount = 5;
constexpr uint64_t kScatteredOperationCount = 100'000;
constexpr uint64_t kBlockCount = 4096;
constexpr uint64_t kBlocksPerBatch = 16;

struct FileId {
  uint64_t client_index = 0;
  uint64_t file_index = 0;
};

std::string encode_number(uint64_t number) {
  return std::string(get_struct_bytes(__builtin_bswap64(number)));
}

// Each client allocates ascending inode ids, in which a directory precedes its files.
uint64_t get_directory_id(FileId file) {
  return (file.client_index << 32U) +
         (file.file_index / kFilesPerDirectory * (kFilesPerDirectory + 1));
}

uint64_t get_inode_id(FileId file) {
  return get_directory_id(file) + 1 + (file.file_index % kFilesPerDirectory);
}

std::string get_inode_key(uint64_t inode_id) { return 'o' + encode_number(inode_id); }

std::string get_entry_key(FileId file) {
  const uint64_t name_hash = file.file_index * 0x9e3779b97f4a7c15;
  return get_inode_key(get_directory_id(file)) + encode_number(name_hash) + "object_" +
         std::to_string(file.file_index) + ".o";
}

class Workload {
 public:
  Workload(const std::filesystem::path& directory, uint64_t page_bytes)
      : pipeline_(directory, page_bytes) {}

  void run_phases(uint64_t file_count) {
    const uint64_t batch_count = file_count / kBatchOperationCount;
    pipeline_.measure_phase("create, 1000 per batch", batch_count * kBatchOperationCount,
                            [&] { create_files(batch_count, kBatchOperationCount); });
    pipeline_.measure_phase("create, 5 per batch", kSmallBatchCount * kSmallBatchFileCount,
                            [&] { create_files(kSmallBatchCount, kSmallBatchFileCount); });
    measure_scattered_phase("cold scattered read", &Workload::read_inode);
    measure_scattered_phase("scattered update", &Workload::update_inode);
    pipeline_.reset_records();
    pipeline_.measure_phase("cold scan, per file", file_count, [&] { scan_files(); });
    measure_scattered_phase("scattered delete", &Workload::delete_file);
    pipeline_.measure_phase("delete in order", kClientCount * kBatchOperationCount,
                            [&] { delete_first_batches(); });
    pipeline_.measure_phase("write 64 KiB block", kBlockCount, [&] { write_blocks(); });
  }

 private:
  using Operation = void (Workload::*)(RecordStore&, FileId);

  // 100 bytes, of which 32 are random.
  std::string make_attributes() {
    std::string attributes(68, 'a');
    for (int count = 0; count < 4; ++count) {
      attributes += get_struct_bytes(random_.draw_number());
    }
    return attributes;
  }

  // The reads are those that validate a batch.
  void create_file(RecordStore& records, FileId file) {
    const std::string inode_key = get_inode_key(get_inode_id(file));
    const std::string entry_key = get_entry_key(file);
    CHECK(!records.get_value(inode_key) && !records.get_value(entry_key));
    records.put_record(inode_key, make_attributes());
    records.put_record(entry_key, encode_number(get_inode_id(file)));
    records.put_record(get_inode_key(get_directory_id(file)), make_attributes());
  }

  void read_inode(RecordStore& records, FileId file) {
    CHECK(records.get_value(get_inode_key(get_inode_id(file))).has_value());
  }

  void update_inode(RecordStore& records, FileId file) {
    read_inode(records, file);
    records.put_record(get_inode_key(get_inode_id(file)), make_attributes());
  }

  void delete_file(RecordStore& records, FileId file) {
    const std::string inode_key = get_inode_key(get_inode_id(file));
    const std::string entry_key = get_entry_key(file);
    CHECK(records.get_value(inode_key).has_value() == records.get_value(entry_key).has_value());
    records.erase_record(inode_key);
    records.erase_record(entry_key);
    records.put_record(get_inode_key(get_directory_id(file)), make_attributes());
  }

  void create_files(uint64_t batch_count, uint64_t files_per_batch) {
    for (uint64_t batch_index = 0; batch_index < batch_count; ++batch_index) {
      const uint64_t client_index = batch_index % kClientCount;
      pipeline_.commit_changes([&](RecordStore& records) {
        for (uint64_t count = 0; count < files_per_batch; ++count) {
          create_file(records, {client_index, file_counts_[client_index]++});
        }
      });
    }
  }

  void measure_scattered_phase(std::string_view name, Operation operation) {
    pipeline_.reset_records();
    const auto run_batch = [&](RecordStore& records) {
      for (uint64_t count = 0; count < kBatchOperationCount; ++count) {
        const uint64_t client_index = random_.draw_below(kClientCount);
        (this->*operation)(records, {client_index, random_.draw_below(file_counts_[client_index])});
      }
    };
    pipeline_.measure_phase(name, kScatteredOperationCount, [&] {
      for (uint64_t count = 0; count < kScatteredOperationCount; count += kBatchOperationCount) {
        pipeline_.commit_changes(run_batch);
      }
    });
  }

  void scan_files() {
    uint64_t expected_count = 0;
    for (const uint64_t count : file_counts_) {
      expected_count += (2 * count) + ((count + kFilesPerDirectory - 1) / kFilesPerDirectory);
    }
    uint64_t record_count = 0;
    pipeline_.commit_changes([&](const RecordStore& records) {
      records.scan_range("o", "p", [&](std::string_view, std::string_view) {
        ++record_count;
        return true;
      });
    });
    CHECK(record_count == expected_count, "record_count={}", record_count);
  }

  void delete_first_batches() {
    pipeline_.reset_records();
    for (uint64_t client_index = 0; client_index < kClientCount; ++client_index) {
      pipeline_.commit_changes([&](RecordStore& records) {
        for (uint64_t file_index = 0; file_index < kBatchOperationCount; ++file_index) {
          delete_file(records, {client_index, file_index});
        }
      });
    }
  }

  // Half of each block is random.
  void write_blocks() {
    std::string block;
    while (block.size() < 64 * kKiB) {
      block.append(32, 'a').append(make_attributes().substr(68));
    }
    for (uint64_t batch_index = 0; batch_index < kBlockCount / kBlocksPerBatch; ++batch_index) {
      const std::string file_key = 'b' + encode_number(get_inode_id({batch_index, 0}));
      pipeline_.commit_changes([&](RecordStore& records) {
        for (uint64_t block_index = 0; block_index < kBlocksPerBatch; ++block_index) {
          records.put_record(file_key + encode_number(block_index), block);
        }
      });
    }
  }

  ReplicaPipeline pipeline_;
  SeededRandom random_{1};
  std::vector<uint64_t> file_counts_ = std::vector<uint64_t>(kClientCount);
};

}  // namespace
}  // namespace epochfs::storage

int main(int argc, char** argv) {
  CLI::App app("Compares record layouts on the write path of a shard");
  std::string directory;
  uint64_t file_count = 3'000'000;
  std::vector<uint64_t> page_sizes = {0, 1024, 2048, 4096, 16384};
  app.add_option("directory", directory, "Scratch directory, created and removed by each run")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--files", file_count, "Files to create")
      ->check(CLI::Range(600'000, 1'000'000'000));
  app.add_option("--page-bytes", page_sizes, "Page sizes; 0 is one record per key");
  CLI11_PARSE(app, argc, argv);

  epochfs::storage::ReplicaPipeline::print_table_header();
  for (const uint64_t page_bytes : page_sizes) {
    epochfs::storage::Workload(directory, page_bytes).run_phases(file_count);
    std::filesystem::remove_all(directory);
  }
}
