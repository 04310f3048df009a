#include "support/cluster/chunk_pins.h"

static const bool kIsPinned = twinblk::pin_to_chunks({
    "fleet_test.cc",
});
