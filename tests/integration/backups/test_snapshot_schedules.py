from local_cluster import MIB, LocalCluster, wait_until


def test_several_managers_keep_the_latest_scheduled_snapshots(
    unstarted_cluster: LocalCluster,
) -> None:
    cluster = unstarted_cluster
    cluster.start("--managers", 3)
    volume = cluster.create_volume(16 * MIB, "vm").attach()
    cluster.run("snapshot", "create", "vm@auto-manual")

    def list_scheduled_names() -> list[str]:
        names = [entry["snapshot"] for entry in cluster.run_json("snapshot", "list", "vm")]
        names.remove("auto-manual")
        return names

    cluster.run("schedule", "set", "vm@auto", "--every", "1s", "--keep", 3)
    assert cluster.run_json("schedule", "list") == [
        {"name": "vm@auto", "interval_seconds": 1, "keep_count": 3}]
    wait_until(lambda: len(list_scheduled_names()) >= 3, "three snapshots exist")
    cluster.kill_nodes(["manager0"])
    latest_name = list_scheduled_names()[-1]

    def has_replaced_all() -> bool:
        names = list_scheduled_names()
        assert len(names) >= 3
        return names[0] > latest_name

    wait_until(has_replaced_all, "the other managers replace every snapshot")
    cluster.run("schedule", "set", "vm@auto", "--every", "300d", "--keep", 1)
    wait_until(lambda: len(list_scheduled_names()) == 1, "one snapshot remains")
    assert cluster.run_json("schedule", "delete", "vm@auto")["was_present"]
    assert not cluster.run_json("schedule", "delete", "vm@auto")["was_present"]
    assert list_scheduled_names()[0] > latest_name

    cluster.run("schedule", "set", "vm@daily", "--every", "1d", "--keep", 1)
    volume.detach()
    volume.delete()
    cluster.create_volume(16 * MIB, "vm")
    assert cluster.run_json("schedule", "list") == []


def test_snapshot_with_a_future_time_neither_stops_a_schedule_nor_counts_as_kept(
    cluster: LocalCluster,
) -> None:
    future_name = "auto-29990101T000000Z"
    cluster.create_volume(16 * MIB, "vm")
    cluster.run("snapshot", "create", f"vm@{future_name}")
    cluster.run("schedule", "set", "vm@auto", "--every", "1s", "--keep", 1)

    def list_past_names() -> list[str]:
        names = [entry["snapshot"] for entry in cluster.run_json("snapshot", "list", "vm")]
        names.remove(future_name)
        return names

    wait_until(list_past_names, "the schedule takes a snapshot", timeout_seconds=60)
    first_name = list_past_names()[0]
    wait_until(lambda: list_past_names()[0] > first_name, "the schedule replaces that snapshot")
