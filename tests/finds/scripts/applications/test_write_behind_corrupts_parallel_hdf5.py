"""With write-behind, a parallel HDF5 checkpoint closes without an error and holds fill values in place of
data.

The control turns write-behind off.
"""
import os
import subprocess
from pathlib import Path

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

ROUND_COUNT = 10
MPI_COMMAND = [
    "mpirun",
    "--allow-run-as-root",
    "--oversubscribe",
    "--bind-to",
    "none",
    "--mca",
    "btl",
    "self,vader",
    "--mca",
    "oob_tcp_if_include",
    "lo",
    "--mca",
    "mpi_yield_when_idle",
    "1",
    "-n",
    "4",
]

with LocalCluster(server_count=4) as cluster:
    program = cluster.directory / "hdf5_fill_checkpoint"
    subprocess.run(
        [
            "h5pcc",
            "-shlib",
            "-O1",
            Path(__file__).resolve().with_name("hdf5_fill_checkpoint.c"),
            "-o",
            program,
        ],
        cwd=cluster.directory,
        check=True,
    )
    mounts = [cluster.start_mount(name) for name in ("first", "second")]
    environment = dict(os.environ, FAIRFS_WRITE_BEHIND="0" if IS_CONTROL else "64MiB")
    corrupt_count = 0
    for round_index in range(ROUND_COUNT):
        component = ("ompio", "romio321")[round_index % 2]
        command = [*MPI_COMMAND, "--mca", "io", component, program]
        paths = [mount / f"checkpoint-{round_index}.h5" for mount in mounts]
        subprocess.run([*command, "write", *paths], env=environment, check=True, timeout=120)
        output = subprocess.run(
            [*command, "verify", *paths], check=True, timeout=120, capture_output=True, text=True
        )
        wrong_count, fill_count, total_count = map(int, output.stdout.split())
        print(
            f"{component}: the writer exited with 0; expected 0 wrong values of {total_count}, got"
            f" {wrong_count} ({fill_count} are the fill value)"
        )
        corrupt_count += wrong_count != 0
        paths[0].unlink()
    print(f"{corrupt_count} of {ROUND_COUNT} checkpoints are corrupt")
exit_with_verdict(corrupt_count != 0)
