#pragma once

#include "proto/metadata.pb.h"

namespace twinblk {

inline constexpr int kMaxFormerBootCount = 16;

// Records the machine of a process that becomes the registered one of `node`. It increases
// machine_generation, which ends every export of the host, if guests on two machines could
// otherwise use one export in turns (I24). A restart or a reboot keeps the generation.
void apply_machine(proto::NodeRecord& node, const proto::MachineIdentity& machine);

}  // namespace twinblk
