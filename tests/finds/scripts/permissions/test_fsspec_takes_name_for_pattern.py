"""fsspec's get, copy, mv and rm still act on run1 when the caller names run[1] or run?.

--control uses names without pattern characters.
"""
import sys

from site_support import IS_CONTROL, Site, get_outcome, report_result

NAME, LINK_NAME = ("run_1", "run_") if IS_CONTROL else ("run[1]", "run?")
failures = []


def check_result(description, expected, actual):
    print(f"{description}: expected {expected}, got {actual}")
    if expected != actual:
        failures.append(description)


with Site() as site:
    from fairfs.filesystem import FairfsFileSystem

    filesystem = FairfsFileSystem()
    filesystem.pipe(
        {"/a/run1/key": b"other", f"/a/{NAME}/key": b"own", "/b/run1/key": b"", "/c/run1/key": b""}
    )
    filesystem.get(f"/a/{NAME}/key", str(site.local_directory / "key"))
    check_result("get", b"own", (site.local_directory / "key").read_bytes())
    filesystem.copy(f"/a/{NAME}", "/archive", recursive=True)
    filesystem.rm(f"/a/{NAME}", recursive=True)
    check_result("the only copy after copy and rm", b"own", filesystem.cat("/archive/key"))
    filesystem.pipe(f"/a/{NAME}/key", b"own")
    filesystem.rm(f"/a/{NAME}/*")
    check_result(f"files after rm {NAME}/*", ["/a/run1/key"], filesystem.find("/a"))
    check_result(
        "mv of a missing name",
        "missing",
        "missing" if get_outcome(filesystem.mv, f"/b/{NAME}", "/b/trash") else filesystem.find("/b"),
    )
    filesystem.client.make_symlink("purged", f"/c/{LINK_NAME}")
    filesystem.rm(f"/c/{LINK_NAME}", recursive=True)
    check_result("files after rm of a dangling symlink", ["/c/run1/key"], filesystem.find("/c"))
sys.exit(report_result(bool(failures)))
