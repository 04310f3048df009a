#include "support/cluster/chunk_pins.h"

static const bool kIsPinned = twinblk::pin_to_chunks({
    "backend/image_test.cc",
    "backend/image_cut_test.cc",
    "backend/image_cache_test.cc",
});
