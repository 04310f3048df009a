#pragma once

#include "manager/context.h"

namespace twinblk {

// Keeps VolumeRecord.log_key equal to the own key in each encrypted volume's root: after a
// creation, an encryption, a rotation, a restore and an upgrade. Every manager runs it. It never
// completes.
Future<> copy_log_keys_continuously(ManagerContext& context);

}  // namespace twinblk
