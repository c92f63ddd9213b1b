#pragma once

#include <memory>

#include "net/byte_stream.h"
#include "net/link_path.h"

namespace epochfs::net {

// Puts the WAN links of `path` in front of `remote_stream`. Returns one end of a socket pair, with
// `local_executor`. A relay on the single thread of `relay_executor` copies between the other end
// and `remote_stream`, and holds bytes and the end of the stream back as the links would.
[[nodiscard]] Result<std::unique_ptr<ByteStream>> start_link_relay(
    std::unique_ptr<ByteStream> remote_stream, const LinkPath& path,
    const asio::any_io_executor& relay_executor, const asio::any_io_executor& local_executor);

}  // namespace epochfs::net
