"""After EDQUOT, a repeated mv into a project succeeds but leaves the directory 0700 and root's. --control has
enough quota.
"""
from site_support import (
    ALICE_UID,
    IS_CONTROL,
    Site,
    call_as,
    get_outcome,
    make_home,
    os,
    report_result,
    sys,
    time,
)

with Site() as site:
    from fairfs.filesystem import FairfsFileSystem

    mount = site.mount()
    make_home(mount, "project", ALICE_UID, 0o755)
    source = make_home(mount, "run", ALICE_UID, 0o755)
    for index in range(4):
        call_as(ALICE_UID, (source / str(index)).write_bytes, b"x" * (1 << 20))
    time.sleep(2)
    for limit in ["1GiB"] if IS_CONTROL else ["2MiB", "1GiB"]:
        site.run("quota", "set", "--project", "/project", "--bytes", limit)
        print(f"mv with a limit of {limit}:", get_outcome(FairfsFileSystem().mv, "/run", "/project/run"))
    status = (mount / "project/run").stat()
    actual = oct(status.st_mode & 0o7777), status.st_uid
    print(
        f"mode and owner: expected ('0o755', {ALICE_UID}), got {actual}; the owner's listing:",
        call_as(ALICE_UID, os.listdir, mount / "project/run"),
    )
sys.exit(report_result(actual != ("0o755", ALICE_UID)))
