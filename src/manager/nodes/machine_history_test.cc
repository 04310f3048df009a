#include "manager/nodes/machine_history.h"

#include <gtest/gtest.h>

namespace twinblk {
namespace {

void reboot_machine(proto::MachineIdentity& machine, std::uint64_t boot_id) {
  machine.add_earlier_boot_ids(machine.boot_id());
  machine.set_boot_id(boot_id);
}

TEST(MachineHistoryTest, OriginalThatReturnsAfterItsCloneGetsNewPathsDespiteReboots) {
  for (const bool has_original_rebooted : {false, true}) {
    proto::NodeRecord node;
    proto::MachineIdentity original;
    original.set_machine_id(1);
    original.set_boot_id(1);
    reboot_machine(original, 2);
    apply_machine(node, original);
    proto::MachineIdentity clone = original;
    for (std::uint64_t boot_id = 100; boot_id < 140; ++boot_id) {
      reboot_machine(clone, boot_id);
      apply_machine(node, clone);
    }
    const std::uint64_t clone_generation = node.machine_generation();
    EXPECT_GT(clone_generation, 0U);
    if (has_original_rebooted) {
      reboot_machine(original, 3);
    }
    apply_machine(node, original);
    EXPECT_EQ(node.machine_generation(), clone_generation + 1);
  }
}

TEST(MachineHistoryTest, NewBootWithoutAdaptersIsAnotherMachineButARestartIsNot) {
  proto::NodeRecord node;
  proto::MachineIdentity machine;
  machine.set_machine_id(1);
  machine.set_boot_id(1);
  machine.add_hardware_ids(7);
  apply_machine(node, machine);
  machine.clear_hardware_ids();
  apply_machine(node, machine);
  EXPECT_EQ(node.machine_generation(), 0U);
  EXPECT_EQ(node.machine().hardware_ids_size(), 1);
  for (const std::uint64_t generation : {1U, 2U}) {
    reboot_machine(machine, 1 + generation);
    apply_machine(node, machine);
    apply_machine(node, machine);
    EXPECT_EQ(node.machine_generation(), generation);
  }
}

}  // namespace
}  // namespace twinblk
