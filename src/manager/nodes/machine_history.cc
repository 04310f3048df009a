#include "manager/nodes/machine_history.h"

#include <algorithm>

namespace twinblk {
namespace {

// A clone of the system disk has the same machine_id. Unlike a reboot, it keeps no network adapter,
// and it may not know the previous boot. Without an adapter, its first boot would look like a
// reboot.
bool is_clone(const proto::MachineIdentity& previous, const proto::MachineIdentity& machine) {
  if (!previous.hardware_ids().empty() || machine.hardware_ids().empty()) {
    return std::ranges::find_first_of(machine.hardware_ids(), previous.hardware_ids()) ==
           machine.hardware_ids().end();
  }
  return !machine.earlier_boot_ids().empty() &&
         std::ranges::count(machine.earlier_boot_ids(), previous.boot_id()) == 0;
}

}  // namespace

void apply_machine(proto::NodeRecord& node, const proto::MachineIdentity& machine) {
  if (machine.machine_id() == 0) {
    return;
  }
  const proto::MachineIdentity& previous = node.machine();
  auto& former_boot_ids = *node.mutable_former_boot_ids();
  const bool is_new_boot = previous.boot_id() != 0 && previous.boot_id() != machine.boot_id();
  // A boot that was replaced can return only on another machine.
  const bool is_replaced =
      (is_new_boot && is_clone(previous, machine)) ||
      (previous.machine_id() != 0 && previous.machine_id() != machine.machine_id()) ||
      std::ranges::count(former_boot_ids, machine.boot_id()) != 0;
  if (is_replaced) {
    node.set_machine_generation(node.machine_generation() + 1);
    former_boot_ids.Clear();
  } else if (is_new_boot) {
    if (former_boot_ids.size() >= kMaxFormerBootCount) {
      former_boot_ids.erase(former_boot_ids.begin());
    }
    former_boot_ids.Add(previous.boot_id());
  }
  // A restart that sees no adapter is no evidence that the machine has lost them.
  auto hardware_ids =
      (machine.hardware_ids().empty() && !is_replaced ? previous : machine).hardware_ids();
  *node.mutable_machine() = machine;
  *node.mutable_machine()->mutable_hardware_ids() = std::move(hardware_ids);
  node.mutable_machine()->clear_earlier_boot_ids();
}

}  // namespace twinblk
