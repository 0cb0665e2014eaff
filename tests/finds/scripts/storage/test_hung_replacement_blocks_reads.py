"""Reads of old data on a healthy, restarted survivor must not wait for a hung replacement disk.
--control omits the survivor's restart."""
import sys
import time

from storage_cluster import IS_CONTROL, MIB, Cluster, check_file, log_event, make_data

data = make_data(1, 4 * MIB)
with Cluster(3) as cluster:
    disk = cluster.add_fault_disk(2)
    cluster.start_all()
    client = cluster.connect(timeout_s=45)
    client.make_directory("/d")
    cluster.run_command("layout", "set", "/d", "--servers", "0,1")
    with client.open("/d/f", "w") as file:
        file.write_at(0, data)
    time.sleep(2)
    cluster.kill_daemons(("storage", 1))
    time.sleep(3)
    if not IS_CONTROL:
        cluster.restart_server(0)
    time.sleep(5)
    log_event(cluster.get_status()["groups"])
    disk.set_fault("write_hang")
    start = time.monotonic()
    result = check_file(cluster.connect(timeout_s=45), "/d/f", data)
    latency = time.monotonic() - start
    log_event(f"expected a read within 10 s, got {latency:.1f} s, difference: {result}")
sys.exit(1 if result or latency > 10 else 0)
