"""Two processes that convert shared flock locks to exclusive ones wait for ever.

flock(2) removes the existing lock before it waits for the new one, so this cannot deadlock on a local file
system. --control runs the same steps in a local directory.
"""
import fcntl
import multiprocessing
import sys

from local_cluster import IS_CONTROL, LocalCluster

TIMEOUT_S = 30


def upgrade_lock(path, barrier):
    with open(path, "r+") as file:
        fcntl.flock(file, fcntl.LOCK_SH)
        barrier.wait()
        fcntl.flock(file, fcntl.LOCK_EX)


def main():
    with LocalCluster() as cluster:
        path = (cluster.directory if IS_CONTROL else cluster.add_mount("mount")[0]) / "lock"
        path.touch()
        barrier = multiprocessing.Barrier(2)
        processes = [multiprocessing.Process(target=upgrade_lock, args=(path, barrier)) for _ in range(2)]
        for process in processes:
            process.start()
        for process in processes:
            process.join(TIMEOUT_S / 2)
        waiting_count = sum(process.is_alive() for process in processes)
        for process in processes:
            process.kill()
            process.join()
    print("expected: both processes get the exclusive lock in turn")
    print(f"got: {waiting_count} still wait after {TIMEOUT_S} s")
    return 1 if waiting_count else 0


if __name__ == "__main__":
    sys.exit(main())
