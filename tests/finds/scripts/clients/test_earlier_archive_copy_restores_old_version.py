"""The earlier of two overlapping `put -r --archive` copies an old version over the later run's (LOSS743).

The source is replaced by a rename between the starts of the runs. --control leaves it unchanged.
--in-place gives it mode 0600 and overwrites it instead; the new contents then get the old mode.
"""
import sys

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, exit_with_comparison, log_event, make_data
from harness.waiting import poll_until, wait_until

OLD, NEW = make_data(0, 32 * MIB), make_data(1, 32 * MIB)

with LocalCluster(server_count=3, disk_size="512MiB") as cluster:
    (source := cluster.directory / "output").mkdir()
    (source / "field.nc").write_bytes(OLD)
    cluster.run("mkdir", "/results")
    cluster.run("job", "set", "first", "--limit", "1MiB/s")
    arguments = ["put", "-r", "--archive", "--verify", f"{source}/.", "/results"]
    first = cluster.start_command("first", "--job", "first", *arguments)
    wait_until(lambda: cluster.run("ls", "/results").stdout)
    if "--in-place" in sys.argv and not IS_CONTROL:
        (source / "field.nc").chmod(0o600)
        with open(source / "field.nc", "r+b") as file:
            file.write(NEW)
    elif not IS_CONTROL:
        (cluster.directory / "new").write_bytes(NEW)
        (cluster.directory / "new").rename(source / "field.nc")
    second = cluster.start_command("second", *arguments)
    poll_until(lambda: second.poll() is not None, 20)  # A fix may wait for the first command.
    assert first.poll() is None, "the commands have not overlapped"
    versions = {OLD: "old", NEW: "new"}
    if second.poll() == 0:
        log_event(f"after the second run: {versions.get(cluster.read_file('/results/field.nc'))}")
    cluster.run("job", "set", "first", "--limit", "1GiB/s")
    exit_statuses = [process.wait(60) for process in (first, second)]
    log_event(f"{exit_statuses}\nfirst: {cluster.read_log('first')}second: {cluster.read_log('second')}")
    with cluster.connect_client() as client:
        mode = oct(client.stat("/results/field.nc").mode)
    actual = versions.get(cluster.read_file("/results/field.nc")), mode
    expected = "old" if IS_CONTROL else "new", oct((source / "field.nc").stat().st_mode)
    exit_with_comparison(expected, actual, expected != actual)
