#include "manager/control/machine_history.h"

#include <algorithm>

namespace twinblk {

void apply_machine(proto::NodeRecord& node, const proto::MachineIdentity& machine) {
  if (machine.machine_id() == 0) {
    return;
  }
  const proto::MachineIdentity& previous = node.machine();
  auto& former_boot_ids = *node.mutable_former_boot_ids();
  // A clone of the system disk has the same machine_id and looks like a reboot. The boot that it
  // replaced can return, which no reboot allows. Nor does a reboot forget the previous boot.
  const bool has_other_history =
      previous.boot_id() != 0 && previous.boot_id() != machine.boot_id() &&
      !machine.earlier_boot_ids().empty() &&
      std::ranges::count(machine.earlier_boot_ids(), previous.boot_id()) == 0;
  const bool is_replaced =
      has_other_history ||
      (previous.machine_id() != 0 && previous.machine_id() != machine.machine_id()) ||
      std::ranges::count(former_boot_ids, machine.boot_id()) != 0;
  if (is_replaced) {
    node.set_machine_generation(node.machine_generation() + 1);
    former_boot_ids.Clear();
  } else if (previous.boot_id() != 0 && previous.boot_id() != machine.boot_id()) {
    if (former_boot_ids.size() >= kMaxFormerBootCount) {
      former_boot_ids.erase(former_boot_ids.begin());
    }
    former_boot_ids.Add(previous.boot_id());
  }
  *node.mutable_machine() = machine;
  node.mutable_machine()->clear_earlier_boot_ids();
}

}  // namespace twinblk
