"""Access times, set-id bits, links, groups and job identity, as Linux defines them."""
import errno
import os
import stat
import time
from pathlib import Path

import pytest
from conftest import BINARY, REPOSITORY, Cluster, wait_until
from mount_support import run_shell, start_python

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="changing the uid requires root")

DAY_S = 86400
OWNER, USER, GROUP = 4001, 4002, 4077


def run_as(uid: int, script: str, directory: Path, groups: tuple[int, ...] = (), **variables: str) -> str:
    environment = {"PATH": os.environ["PATH"], "LC_ALL": "C", **variables}
    return str(run_shell(script, directory, user=uid, group=uid, extra_groups=list(groups), env=environment))


def create_file(path: Path, mode: int, uid: int = OWNER, gid: int = GROUP) -> Path:
    path.write_text("contents")
    os.chown(path, uid, gid)
    path.chmod(mode)
    return path


def get_remote_path(path: Path, mount_roots: tuple[Path, Path]) -> str:
    return f"/{path.relative_to(mount_roots[0])}"


def test_purge_by_access_time_keeps_files_that_were_read(cluster, mount_roots, mounts, tmp_path):
    readers = {
        "read": "cat read",
        "mapped": "python3 -c 'import mmap; f = open(\"mapped\"); mmap.mmap(f.fileno(), 0, prot=1)[0]'",
        "copied": f"cp copied {tmp_path}",
        "no_atime": "dd if=no_atime iflag=noatime",
        "opened": ": < opened",
        "unused": "stat unused",
        "fetched": ":",
    }
    old_time = time.time() - 40 * DAY_S
    for name in readers:
        os.utime(create_file(mounts[0] / name, 0o644), (old_time, old_time))
    (mounts[0] / "symlink").symlink_to("read")
    os.utime(mounts[0] / "symlink", (old_time, old_time), follow_symlinks=False)
    run_shell("\n".join([*readers.values(), "stat -L symlink"]), mounts[0])
    cluster.run("get", get_remote_path(mounts[0] / "fetched", mount_roots), tmp_path)
    run_shell("find . ! -type d -atime +30 -delete", mounts[1])
    assert sorted(os.listdir(mounts[1])) == ["copied", "fetched", "mapped", "read", "symlink"]
    assert (mounts[1] / "read").stat().st_mtime == pytest.approx(old_time)


def test_only_first_read_after_a_change_updates_access_time(mounts):
    path = create_file(mounts[0] / "f", 0o644)
    before = path.stat()
    path.read_text()
    wait_until(lambda: (mounts[1] / "f").stat().st_atime_ns > before.st_ctime_ns)
    first = (mounts[1] / "f").stat()
    path.read_text()
    second = (mounts[1] / "f").stat()
    assert (second.st_atime_ns, second.st_ctime_ns) == (first.st_atime_ns, before.st_ctime_ns)


@pytest.mark.parametrize(
    "script", ["truncate -s 1 f", ": > f", "echo x >> f", "dd of=f conv=notrunc <<< x", "fallocate -l 99 f"]
)
@pytest.mark.parametrize(
    "mode, groups, expected_mode",
    [(0o2775, (GROUP,), 0o775), (0o6777, (), 0o777), (0o2666, (GROUP,), 0o2666), (0o2666, (), 0o666)],
)
def test_change_by_another_user_clears_set_id_bits(mounts, script, mode, groups, expected_mode):
    create_file(mounts[0] / "f", mode)
    run_as(USER, script, mounts[0], groups)
    assert stat.S_IMODE((mounts[1] / "f").stat().st_mode) == expected_mode


def test_set_id_bits_are_cleared_before_the_writer_closes(mounts):
    create_file(mounts[0] / "f", 0o4777)
    script = """python3 -c '
        import os
        descriptor = os.open("f", os.O_WRONLY)
        print(oct(os.fstat(3).st_mode))
        os.write(descriptor, b"x")
        print(oct(os.fstat(3).st_mode))' 3<&0"""
    with (mounts[1] / "f").open() as observer:
        output = run_shell(script.replace("        ", ""), mounts[0], user=USER, stdin=observer)
    assert output.split() == ["0o104777", "0o100777"]


def test_only_owner_changes_set_id_bits_and_root_writes_keep_them(mounts):
    path = create_file(mounts[0] / "f", 0o6777)
    assert "not permitted" in run_as(USER, "! chmod u-s f 2>&1", mounts[0], (GROUP,))
    path.write_text("by root")
    assert stat.S_IMODE(path.stat().st_mode) == 0o6777


def test_hard_link_to_file_of_another_user_needs_read_and_write_access(mounts):
    mounts[0].chmod(0o777)
    for mode in (0o600, 0o644, 0o622, 0o666, 0o4666, 0o2676):
        create_file(mounts[0] / f"{mode:o}", mode)
    create_file(mounts[0] / "own", 0, uid=USER)
    os.mkfifo(mounts[0] / "fifo")
    (mounts[0] / "fifo").chmod(0o666)
    script = 'for name in *; do if ln "$name" "link_$name"; then echo "$name"; fi; done'
    assert run_as(USER, script, mounts[1]).split() == ["666", "own"]


def test_every_supplementary_group_counts(mounts):
    groups = tuple(range(100_000, 100_000 + os.sysconf("SC_NGROUPS_MAX")))
    create_file(mounts[0] / "f", 0o640, gid=groups[-1])
    assert run_as(USER, "cat f", mounts[1], groups) == "contents"


def test_only_root_creates_device_nodes(mounts):
    mounts[0].chmod(0o777)
    for name, file_type in (("block", stat.S_IFBLK), ("character", stat.S_IFCHR)):
        os.mknod(mounts[0] / name, file_type | 0o600, os.makedev(259, 70_000))
        result = (mounts[1] / name).stat()
        assert (result.st_mode, result.st_size) == (file_type | 0o600, 0)
        assert result.st_rdev == os.makedev(259, 70_000)
    assert "not permitted" in run_as(USER, "! mknod whiteout c 0 0 2>&1", mounts[0])
    with pytest.raises(OSError) as failure:
        (mounts[0] / "character").open()
    assert failure.value.errno == errno.EACCES  # The mount is nodev.


def list_job_names(cluster: Cluster) -> set[str]:
    return {row.split()[0] for row in cluster.run("job", "list").stdout.splitlines()}


def test_job_without_an_owner_can_be_charged_by_users(cluster, mounts):
    mounts[0].chmod(0o777)
    cluster.run("job", "set", "ocean", "--weight", 8)
    run_as(4010, "echo data > f", mounts[0], FAIRFS_JOB="ocean")
    cluster.run("job", "set", "ocean", "--owner", OWNER)
    cluster.run("job", "set", "system.scrub", "--weight", 0.1)
    for job in ("ocean", "system.scrub"):
        assert "not permitted" in run_as(4010, "! tee g 2>&1 <<< data", mounts[0], FAIRFS_JOB=job)


def test_process_that_opens_no_file_is_charged_to_its_job(cluster, mounts):
    source = "while not os.path.exists(sys.argv[1]): os.listdir(sys.argv[2]); os.utime(sys.argv[2])"
    with start_python(source, mounts[0] / "stop", mounts[0], env={"FAIRFS_JOB": "lister"}):
        try:
            wait_until(lambda: "lister" in list_job_names(cluster))
        finally:
            (mounts[0] / "stop").touch()


def test_slurm_job_of_another_user_does_not_block_a_user(cluster, mounts):
    mounts[0].chmod(0o777)
    cluster.run("job", "set", "slurm.9", "--owner", OWNER)
    run_as(4011, "echo data > f", mounts[0], SLURM_JOB_ID="9")
    assert "user.4011" in list_job_names(cluster)


def test_slurm_clusters_may_use_the_same_job_id(cluster, mounts):
    mounts[0].chmod(0o777)
    owners = {"east": 4012, "west": 4013}
    for name, uid in owners.items():
        variables = {"SLURM_JOB_ID": "5", "SLURM_CLUSTER_NAME": name, "SLURM_JOB_UID": str(uid)}
        run_shell(
            # scontrol would ask a controller for the job's nodes.
            f"set +u; scontrol() {{ echo node; }}; . '{REPOSITORY}/packaging/slurm/prolog'",
            mounts[0],
            env={**cluster.environment, "PATH": f"{BINARY.parent}:/usr/bin:/bin", **variables},
        )
    run_as(4012, "echo data > east", mounts[0], SLURM_JOB_ID="5", SLURM_CLUSTER_NAME="east")
    run_as(4013, "echo data > west", mounts[0], SLURM_JOB_ID="5", SLURM_CLUSTER_NAME="west")
    assert {"slurm.5.east", "slurm.5.west"} <= list_job_names(cluster)


def test_process_without_variables_in_a_cgroup_of_slurm_26_belongs_to_its_job(cluster, tmp_path):
    (tmp_path / "cgroup").write_text("0::/system.slice/slurmstepd.scope/sEKNKTV3WPV500/step_0/user/task_0\n")
    script = f"""
        mount --bind cgroup /proc/$$/cgroup
        (mount --bind cgroup /proc/$BASHPID/cgroup; exec env -i '{BINARY}' ls --config "$FAIRFS_CONFIG")
        true"""
    variables = {"SLURM_JOB_ID": "31", "SLURM_CLUSTER_NAME": "east", "SCRIPT": script}
    run_shell('unshare --mount bash -ec "$SCRIPT"', tmp_path, env=cluster.environment | variables)
    assert "slurm.31.east" in list_job_names(cluster)
