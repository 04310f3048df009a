#pragma once

#include "host/export_factory.h"
#include "host/volume/shard_context.h"

namespace twinblk {

// I24. Fails the requests of the guests that an earlier process has left, and whose exports have
// ended. They would otherwise wait forever. The arguments outlive the result.
Future<> fail_orphaned_guests(ShardContext& context, ExportFactory& factory);

}  // namespace twinblk
