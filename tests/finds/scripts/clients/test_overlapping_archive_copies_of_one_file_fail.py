"""Of two overlapping `put -r --archive` of the same file, the later one makes the earlier fail (OTHER604).

A limit on the first job lasts until the second command has ended. --control leaves out `--archive`.
"""
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, exit_with_comparison, log_event, make_data
from harness.waiting import poll_until, wait_until

OPTIONS = ["-r"] if IS_CONTROL else ["-r", "--archive"]
DATA = make_data(0, 32 * MIB)

with LocalCluster(server_count=3, disk_size="256MiB") as cluster:
    (cluster.directory / "output").mkdir()
    (cluster.directory / "output/field.nc").write_bytes(DATA)
    cluster.run("mkdir", "/results")
    cluster.run("job", "set", "first", "--limit", "1MiB/s")
    arguments = ["put", *OPTIONS, f"{cluster.directory}/output/.", "/results"]
    first = cluster.start_command("first", "--job", "first", *arguments)
    wait_until(lambda: cluster.run("ls", "/results").stdout)
    second = cluster.start_command("second", *arguments)
    poll_until(lambda: second.poll() is not None, 15)  # A fix may wait for the first command.
    assert first.poll() is None, "the commands have not overlapped"
    cluster.run("job", "set", "first", "--limit", "1GiB/s")
    exit_statuses = [process.wait(60) for process in (first, second)]
    log_event(f"first: {cluster.read_log('first').strip()}\nsecond: {cluster.read_log('second').strip()}")
    expected = "first exit status 0, file is complete: True"
    is_complete = cluster.read_file("/results/field.nc") == DATA
    actual = f"first exit status {exit_statuses[0]}, file is complete: {is_complete}"
    exit_with_comparison(expected, actual, expected != actual)
