"""Background load that fails a test if any request fails or returns wrong data."""
import contextlib
import random
import threading
from concurrent.futures import ThreadPoolExecutor


@contextlib.contextmanager
def run_verified_load(cluster, directory, job="load"):
    """Put and get files until the block ends, then check each file once more."""
    stop = threading.Event()
    contents = {}

    def check_file(name):
        cluster.run("--job", job, "get", name, directory / "copy")
        assert (directory / "copy").read_bytes() == contents[name], name

    def run_load():
        generator = random.Random(1)
        while not stop.is_set() or not contents:
            name = f"/load-{generator.randrange(8)}"
            contents[name] = generator.randbytes(generator.randrange(6 << 20))
            (directory / "source").write_bytes(contents[name])
            cluster.run("--job", job, "put", directory / "source", name)
            check_file(generator.choice(sorted(contents)))

    with ThreadPoolExecutor(1) as pool:
        load = pool.submit(run_load)
        try:
            yield
        finally:
            stop.set()
            load.result()
    for name in contents:
        check_file(name)
