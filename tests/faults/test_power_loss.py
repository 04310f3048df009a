"""Power losses on the FUSE disk, which drops and tears the writes that were not synced."""

import pytest

from fault_scenario import FaultScenario
from faulty_disk import FaultyDisks
from local_cluster import run_program

pytest_plugins = ["fault_scenario"]


@pytest.mark.parametrize("survival_probability", [0, 0.5])
def test_history_is_valid_across_power_losses(
    scenario: FaultScenario, survival_probability: float
) -> None:
    cluster = scenario.cluster
    with FaultyDisks(cluster) as disks:
        scenario.start(volume_hosts=["host0", "host1"], volume_size_mib=16)
        disks.move_nodes([*cluster.get_nodes("host"), *cluster.get_nodes("storage")])
        for names in (["host0"], list(cluster.get_nodes("storage")), list(cluster.get_nodes())):
            scenario.wait_for_progress()
            scenario.volumes[0].destage()
            disks.cut_power(names, survival_probability)
            scenario.restore_nodes()
            cluster.wait_until_healthy()
        scenario.verify_recovery()


def test_power_loss_drops_an_unsynced_write(scenario: FaultScenario) -> None:
    with FaultyDisks(scenario.cluster) as disks:
        scenario.cluster.start()
        disks.move_nodes(["host0"])
        path = scenario.get_data_directory("host0") / "probe"
        path.write_text("synced")
        run_program("sync", path, path.parent)
        with path.open("r+") as file:
            file.write("unsynced")
        disks.cut_power(["host0"], survival_probability=0)
        assert path.read_text() == "synced"
