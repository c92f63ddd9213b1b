#include "server/shard_secret.h"

#include "server/record_key.h"
#include "shared_cache/cache_key.h"

namespace epochfs::server {

std::string derive_secret(ShardContext& context, std::string_view purpose) {
  const std::string key = encode_record_key(RecordPrefix::kSecret);
  std::string input;
  if (const auto stored = context.get_records().get_value(key)) {
    input = *stored;
  } else {
    Runtime& runtime = context.get_runtime();
    input =
        encode_record_fields({runtime.generate_random_number(), runtime.generate_random_number()});
    context.get_records().put_record(key, input);
  }
  // The truncation of the digest prevents a length extension.
  return shared_cache::compute_key(input.append(purpose));
}

}  // namespace epochfs::server
