#pragma once

// Makes a drive of a region that holds a released chunk store.

#include <memory>
#include <vector>

#include "backend/node/store/device_store.h"

namespace twinblk::conversion {

// The drive record that holds the chunk store's superblock, followed by its 8-byte digest.
inline constexpr const char* kFrozenStoreKey = "frozen_store";

// Fails with kNoSpace if some of a node's drives hold a chunk store and all together lack the free
// space to convert them, and with kUnsupported for an unknown version. It ignores a drive that
// cannot be read, and writes nothing. `uncreated_bytes` is the size of drives that do not exist
// yet.
Future<Status> check_conversion_space(std::vector<Device*> drives, std::uint64_t uncreated_bytes);

// As DeviceStore::open_store(), but a chunk store is frozen: the drive takes its free slots and its
// superblocks, so released versions refuse it from then on. A crash leaves one or the other.
Future<Result<std::unique_ptr<stripe::DeviceStore>>> open_or_freeze_store(EventLoop& loop,
                                                                          Device& device);

}  // namespace twinblk::conversion
