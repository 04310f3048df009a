#!/usr/bin/python3
"""Usage: layout.py LAYOUT [options of performance.py]. An experiment."""
import os, sys
layout = sys.argv.pop(1)
import full_host, measurement, performance
shards, backs = map(int, layout.split(":")[0].split("+"))
mode = layout.partition(":")[2]
if mode.startswith("overflow"):
    os.environ["TWINBLK_BACK_THREAD_IOPS"] = mode[8:]
full_host.HOST_SHARD_COUNT = shards
is_shared = mode in ("shared", "nice")
if not is_shared:
    sys.argv += ["--cluster-options", f"--host-back-threads {backs}"]
configure = full_host.configure_hosts
def configure_hosts(cluster, settings, sizes):
    sizes.host_keys["back_threads"] = str(backs)
    configure(cluster, settings, sizes)
full_host.configure_hosts = configure_hosts
confine = full_host.confine_measured_host
def confine_hosts(cluster):
    confine(cluster)
    for node in cluster.get_nodes("host").values() if is_shared else ():
        config = full_host.tomllib.loads(open(node["config_file"]).read())
        for thread_id, name in measurement.list_threads(node["pid"]).items():
            if name.startswith("back"):
                os.sched_setaffinity(thread_id, map(int, config["cpus"].split(",")))
                os.setpriority(os.PRIO_PROCESS, thread_id, 19 if mode == "nice" else 0)
full_host.confine_measured_host = confine_hosts
print("layout", layout)
performance.run_scenarios()
