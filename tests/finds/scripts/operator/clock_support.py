"""Steps the wall clock of single processes."""
import contextlib
import os
import struct
import subprocess
from pathlib import Path


def set_clock_offset(cluster, name, offset_s):
    descriptor = os.open(cluster.directory / f"{name}.clock", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, struct.pack("q", offset_s))
    os.close(descriptor)


@contextlib.contextmanager
def use_clock(cluster, name):
    """Processes that start in this context use the clock `name`."""
    library = cluster.directory / "step_wall_clock.so"
    if not library.exists():
        source = Path(__file__).with_name("step_wall_clock.c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source], check=True)
    if not (cluster.directory / f"{name}.clock").exists():
        set_clock_offset(cluster, name, 0)
    os.environ.update(LD_PRELOAD=str(library), WALL_CLOCK_FILE=str(cluster.directory / f"{name}.clock"))
    try:
        yield
    finally:
        del os.environ["LD_PRELOAD"], os.environ["WALL_CLOCK_FILE"]
