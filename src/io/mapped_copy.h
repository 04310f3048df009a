#pragma once

#include <cstddef>

namespace twinblk {

// Installs the process's SIGBUS handler. Call it before copy_mapped_bytes().
void install_mapped_copy_handler();

// Copies to or from a shared file mapping. Returns false if a page was unavailable, as after a
// truncation; that page of the mapping is then private and the copy is meaningless.
bool copy_mapped_bytes(void* destination, const void* source, std::size_t size_bytes);

// Likewise, but the destination bypasses the processor's caches, as it would with a real device.
bool store_mapped_bytes(void* destination, const void* source, std::size_t size_bytes);

}  // namespace twinblk
