"""A valid mkdir below a directory that another node has moved gives ESTALE beside an unrelated rename.

With --link, the call is that of WRONG97. With --control, the created name differs from the moved directory's.
"""
import collections
import multiprocessing
import os
import sys

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

CALL_COUNT = 30


def rename_unrelated_file(root):
    while True:
        for source, destination in ("xy", "yx"):
            os.rename(root / source / "file", root / destination / "file")


with LocalCluster() as cluster:
    local, remote = cluster.start_mount("local"), cluster.start_mount("remote")
    errors, created_name = collections.Counter(), "other" if IS_CONTROL else "model"
    for name in "xy":
        (local / name).mkdir()
    (local / "x/file").touch()
    renamer = multiprocessing.Process(target=rename_unrelated_file, args=[local], daemon=True)
    renamer.start()
    for index in range(CALL_COUNT):
        base = local / str(index)
        (base / "staging/model/lib").mkdir(parents=True)
        (base / "staging/model/main").touch()
        (base / "lib").mkdir()
        os.rename(remote / f"{index}/staging/model", remote / f"{index}/lib/model")
        try:
            if "--link" in sys.argv:
                os.link(base / "lib/model/main", base / created_name)
            else:
                os.mkdir(base / "lib/model/lib" / created_name)
        except OSError as error:
            errors[error.strerror] += 1
    renamer.kill()
    renamer.join(30)
print(f"expected no error in {CALL_COUNT} calls, got {dict(errors)}")
exit_with_verdict(bool(errors))
