"""The first use of a directory that another node has moved once gives ESTALE beside an unrelated rename.

A second thread renames its own file between two other directories. No fault is injected, except that
--outage pauses all metadata servers for 4 s. With --control that thread renames within one directory.
With --untraceable the mounts may not trace the caller.
"""
import collections
import ctypes
import errno
import os
import signal
import sys
import threading
import time

from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces

PR_SET_DUMPABLE, PR_CAPBSET_DROP, CAP_SYS_PTRACE = 4, 24, 19
CALLS = {
    "stat": (os.stat, 0),
    "listdir": (os.listdir, 0),
    "open": (lambda path: os.close(os.open(path, os.O_RDONLY)), 0),
    "create": (lambda path: (path / "output").write_text("data"), 0),
    "mkdir": (os.mkdir, errno.EEXIST),
    "mkdir inside": (lambda path: (path / "output").mkdir(), 0),
    "rmdir": (os.rmdir, 0),
}


def rename_unrelated_file(root, stop_event):
    paths = [root / "x/first", root / ("x/second" if "--control" in sys.argv else "y/second")]
    paths[0].touch()
    while not stop_event.wait(0.002):
        os.rename(*paths)
        paths.reverse()


def main():
    enter_private_namespaces()
    if "--untraceable" in sys.argv:
        ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, CAP_SYS_PTRACE, 0, 0, 0)
        ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, 0, 0, 0, 0)
    failures, totals, stop_event = collections.Counter(), collections.Counter(), threading.Event()
    with NamespaceCluster(3, 2, uses_tmpfs=True) as cluster:
        local, remote = cluster.start_mount("c0"), cluster.start_mount("c1")
        for name in ("x", "y", "running", "done"):
            (local / name).mkdir()
        thread = threading.Thread(target=rename_unrelated_file, args=[local, stop_event], daemon=True)
        thread.start()
        deadline = time.monotonic() + 30
        while time.monotonic() < deadline:
            for method, (function, expected) in CALLS.items():
                for case in ("new name", "replaced name"):
                    name = str(sum(totals.values()))
                    (local / "running" / name).mkdir()
                    if case == "replaced name":
                        (local / "done" / name).mkdir()
                    os.rename(remote / "running" / name, remote / "done" / name)
                    if "--outage" in sys.argv:
                        time.sleep(1.2)
                        os.listdir(local / "done")
                    for node in cluster.metadata_nodes if "--outage" in sys.argv else []:
                        cluster.send_signal(signal.SIGSTOP, node)
                        threading.Timer(4, cluster.send_signal, [signal.SIGCONT, node]).start()
                    time.sleep(0.03)
                    totals[method, case] += 1
                    try:
                        function(local / "done" / name)
                    except OSError as error:
                        if error.errno != expected:
                            failures[method, case, errno.errorcode[error.errno]] += 1
        stop_event.set()
        thread.join(30)
    print("expected: every call succeeds, except that mkdir gives EEXIST")
    print(f"got: {dict(failures)} in {max(totals.values())} calls of each kind")
    return int(bool(failures))


if __name__ == "__main__":
    sys.exit(main())
