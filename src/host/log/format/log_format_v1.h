#pragma once

// Reads the structures of format version 1, which commits 5fc7dd3, 200f777 and 1e356d5 wrote.
// Nothing writes them. See docs/reference/formats/write-log.md.

#include "host/log/format/log_format.h"

namespace twinblk::log_internal::version1 {

// These decode the fields without validating them.
LogEntry read_entry(ByteReader& reader);
// Reads what follows Checkpoint::last_generation.
void read_checkpoint_lists(ByteReader& reader, Checkpoint& checkpoint);

// True if the CRC32C checksums of `bytes`, as commit 5fc7dd3 computed them, have `digest`.
bool matches_crc32c_digest(const Buffer& bytes, std::uint32_t digest);

}  // namespace twinblk::log_internal::version1
