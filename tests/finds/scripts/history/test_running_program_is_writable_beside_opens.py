"""OTHER8: a running program can be opened for writing while another client opens it for reading. --control
omits that load.
"""
import os
import shutil
import subprocess
import sys
import time

from namespace_cluster import enter_private_namespaces
from tmpfs_cluster import TmpfsCluster

IS_CONTROL = "--control" in sys.argv
enter_private_namespaces()
import library_client  # noqa: E402

LOAD = """
import library_client, sys, time
client, end = library_client.Client(sys.argv[1]), time.time() + 30
while time.time() < end:
    client.open_file(sys.argv[2], library_client.READ).close()
"""


def count_successes(name, call):
    success_count = attempt_count = 0
    deadline = time.monotonic() + 4
    while time.monotonic() < deadline and attempt_count < 300:
        attempt_count += 1
        try:
            call()
            success_count += 1
        except OSError as error:
            assert error.errno in (11, 26), error
    print(f"{name}: expected 0 successes; got {success_count} of {attempt_count}")
    return success_count


with TmpfsCluster(3, 3, "128MiB") as cluster:
    first, second, third = (cluster.add_mount(f"c{index}") for index in range(3))
    shutil.copy("/bin/cat", first / "cat")
    shutil.copy("/bin/true", first / "true")
    loads = []
    for index in range(0 if IS_CONTROL else 2):
        loads.append(
            subprocess.Popen(
                [sys.executable, "-Bc", LOAD, cluster.config_path, ("/cat", "/true")[index]],
                cwd=os.path.dirname(library_client.__file__),
            )
        )
    time.sleep(2)
    assert all(load.poll() is None for load in loads)
    client = library_client.Client(cluster.config_path)
    program = subprocess.Popen([first / "cat"], stdin=subprocess.PIPE)
    time.sleep(0.5)
    total_count = count_successes("mount open", lambda: os.close(os.open(second / "cat", os.O_WRONLY)))
    total_count += count_successes(
        "library open", lambda: client.open_file("/cat", library_client.WRITE).close()
    )
    assert program.poll() is None

    def execute_beside_writer():
        with open(first / "true", "r+b"):
            subprocess.run([second / "true"])

    total_count += count_successes("exec", execute_beside_writer)
    for _ in range(5):
        subprocess.run(["cp", "/bin/ls", second / "cat"], stderr=subprocess.DEVNULL)
    program.communicate(timeout=15)
    print(f"after cp onto the running program: expected exit status 0; got {program.returncode}")
    for process in [program, *loads]:
        process.kill()
sys.exit(total_count != 0)
