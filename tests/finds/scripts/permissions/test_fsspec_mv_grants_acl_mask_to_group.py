"""fsspec's mv into a project gives a directory's ACL mask to its owning group. --control sets no project
quota.
"""
from site_support import (
    ALICE_UID,
    BOB_UID,
    CAROL_UID,
    IS_CONTROL,
    Site,
    call_as,
    make_home,
    os,
    report_result,
    subprocess,
    sys,
)
from user_mount_support import enter_mount_namespace

enter_mount_namespace()  # Its group database has Alice and Bob in GROUP_ID.

GROUP_ID = 62000


def create_directory():
    (mount / "home/private").mkdir(0o700)
    os.chown(mount / "home/private", -1, GROUP_ID)
    (mount / "home/private/file").write_text("secret")
    subprocess.run(["setfacl", "-m", f"u:{CAROL_UID}:rwx", mount / "home/private"], check=True)


def move_directory():
    from fairfs.filesystem import FairfsFileSystem

    FairfsFileSystem().mv("/home/private", "/project/private")


def access_as_bob(path):
    return [call_as(BOB_UID, function, groups=[GROUP_ID]) for function in (path.read_text, path.unlink)]


with Site() as site:
    mount = site.mount()
    for name in ("home", "project"):
        make_home(mount, name, ALICE_UID, 0o755)
    if not IS_CONTROL:
        site.run("quota", "set", "--project", "/project", "--bytes", "1GiB")
    assert call_as(ALICE_UID, create_directory, groups=[GROUP_ID]) is None
    expected = access_as_bob(mount / "home/private/file")
    assert call_as(ALICE_UID, move_directory, groups=[GROUP_ID]) is None
    actual = access_as_bob(mount / "project/private/file")
    print(
        f"Bob's read and unlink: expected {expected}, got {actual}; "
        f"entries: {os.listdir(mount / 'project/private')}"
    )
sys.exit(report_result(actual != expected))
