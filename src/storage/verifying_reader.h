#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/result.h"
#include "storage/damage_registry.h"
#include "storage/key_value_store.h"

namespace epochfs::storage {

// What the files of a store or of a snapshot hold, including the wrong values of damaged intervals.
// An error always means damage.
class RawReader {
 public:
  virtual ~RawReader() = default;

  [[nodiscard]] virtual Result<std::optional<std::string>> read_value(
      std::string_view key) const = 0;
  [[nodiscard]] virtual Result<void> scan_range(std::string_view begin, std::string_view end,
                                                const KeyValueVisitor& visitor) const = 0;
  // Finds and records the damage for which a read at or after `key` has failed with `error`. If
  // that is one unreadable value, returns its key.
  virtual std::optional<std::string> record_damage(std::string_view key, const Error& error) = 0;
  // Afterwards no read returns a cached record that the recorded damage has hidden.
  virtual void drop_cached_records() {}
};

// Returns only the records of `raw_reader` that are outside `damaged_intervals`.
class VerifyingReader final : public KeyValueReader {
 public:
  VerifyingReader(std::unique_ptr<RawReader> raw_reader, DamageRegistry& damage,
                  std::shared_ptr<const KeyIntervalSet> damaged_intervals)
      : raw_reader_(std::move(raw_reader)),
        damage_(damage),
        intervals_(std::move(damaged_intervals)) {}

  [[nodiscard]] RawReader& get_raw_reader() const { return *raw_reader_; }

  [[nodiscard]] std::optional<std::string> get_value(std::string_view key) const override;
  void scan_range(std::string_view begin, std::string_view end,
                  const KeyValueVisitor& visitor) const override;
  [[nodiscard]] Result<std::optional<std::string>> read_value(std::string_view key) const override;
  [[nodiscard]] std::optional<KeyInterval> scan_until_damage(
      std::string_view begin, std::string_view end, const KeyValueVisitor& visitor) const override;

 private:
  void handle_failed_read(std::string_view key, const Error& error, int failure_count) const;

  std::unique_ptr<RawReader> raw_reader_;
  DamageRegistry& damage_;
  std::shared_ptr<const KeyIntervalSet> intervals_;
};

}  // namespace epochfs::storage
