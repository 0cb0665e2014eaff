"""fsspec's mv of a 0700 directory into a project makes it 0755, so other users can read its files.

--control sets no project quota.
"""
import sys

from site_support import ALICE_UID, BOB_UID, IS_CONTROL, Site, call_as, make_home, report_result


def create_and_move_directory():
    from fairfs.filesystem import FairfsFileSystem

    (mount / "home/private").mkdir(0o700)
    (mount / "home/private/file").write_text("secret")
    FairfsFileSystem().mv("/home/private", "/project/private")


with Site() as site:
    mount = site.mount()
    for name in ("home", "project"):
        make_home(mount, name, ALICE_UID, 0o755)
    if not IS_CONTROL:
        site.run("quota", "set", "--project", "/project", "--bytes", "1GiB")
    assert call_as(ALICE_UID, create_and_move_directory) is None
    moved = mount / "project/private"
    actual = oct(moved.stat().st_mode & 0o7777), call_as(BOB_UID, (moved / "file").read_text)
print("mode and another user's read: expected ('0o700', 'EACCES'), got", actual)
sys.exit(report_result(actual != ("0o700", "EACCES")))
