#include <fuzzer/FuzzedDataProvider.h>

#include <map>
#include <optional>
#include <string>

#include "base/check.h"
#include "storage/record_page.h"

namespace epochfs::storage {
namespace {

using Records = std::map<std::string, std::optional<std::string>>;

void add_records(const storage::RecordPage& page, Records& records) {
  for (auto record = page.get_record(storage::RecordPage::kFirstOffset); record;
       record = page.get_record(record->end_offset)) {
    CHECK(records.empty() || records.rbegin()->first < record->key);
    records.emplace(record->key, record->inline_value);
  }
}

// A page that the decoder accepts must behave like a map under updates and a split.
void check_page(FuzzedDataProvider& provider) {
  const std::string encoding = provider.ConsumeRandomLengthString();
  if (!storage::RecordPage::validate_encoding(encoding)) {
    return;
  }
  storage::RecordPage page(encoding);
  Records expected_records;
  add_records(page, expected_records);
  while (provider.remaining_bytes() > 0) {
    const std::string key = provider.ConsumeRandomLengthString(32);
    const size_t offset = page.find_offset(key);
    const auto record = page.match_record(offset, key);
    CHECK(record.has_value() == expected_records.contains(key));
    if (record && provider.ConsumeBool()) {
      page.erase_record(offset, *record);
      expected_records.erase(key);
    } else {
      std::optional<std::string>& value = expected_records[key];
      value = provider.ConsumeBool() ? std::optional(provider.ConsumeRandomLengthString(32))
                                     : std::nullopt;
      page.put_record(offset, key, value);
    }
  }
  Records records;
  if (const std::optional<storage::RecordPage> lower_page = page.split_lower_part()) {
    add_records(*lower_page, records);
  }
  add_records(page, records);
  CHECK(records == expected_records && storage::RecordPage::validate_encoding(page.get_encoding()));
}

}  // namespace
}  // namespace epochfs::storage

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size_bytes) {
  FuzzedDataProvider provider(data, size_bytes);
  epochfs::storage::check_page(provider);
  return 0;
}
