#include "support/cluster/chunk_pins.h"

static const bool kIsPinned = twinblk::pin_to_chunks({
    "absent_group_test.cc",
    "discarded_map_test.cc",
    "full_backend_test.cc",
});
