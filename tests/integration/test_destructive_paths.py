"""Trailing slashes and symlinks that must not make the commands or fsspec destroy a file."""
import errno
import os
import shutil

import pytest
from fsspec.implementations.local import LocalFileSystem
from mount_support import mount_cluster, run_shell
from test_python import client, directory, filesystem  # noqa: F401

DATA = "the only copy"


@pytest.fixture
def runs(client, filesystem, directory):  # noqa: F811
    """The file system and a directory with two subdirectories, a file and a symlink to a subdirectory."""
    for name in "run1/output", "run2/output", "run3":
        filesystem.pipe_file(f"{directory}/runs/{name}", DATA.encode())
    client.make_symlink("run1", f"{directory}/runs/run4")
    return filesystem, f"{directory}/runs"


def list_names(paths):
    return sorted(os.path.basename(path) for path in paths)


@pytest.mark.parametrize("pattern", ["*/", "run?/", "run[1-4]*/", "**/", "*//"])
def test_pattern_with_trailing_slash_removes_only_directories(runs, pattern):
    remote, root = runs
    assert list_names(remote.glob(f"{root}/{pattern}")) == ["run1", "run2"]
    assert list_names(remote.glob(f"{root}/{pattern}", detail=True)) == ["run1", "run2"]
    remote.rm(f"{root}/{pattern}", recursive=True)
    assert list_names(remote.ls(root)) == ["run3", "run4"]


def test_pattern_with_trailing_slash_transfers_only_directories(runs, tmp_path):
    remote, root = runs
    remote.copy(f"{root}/*/", f"{root}-copied", recursive=True)
    remote.get(f"{root}/*/", str(tmp_path / "local"), recursive=True)
    assert list_names(os.listdir(tmp_path / "local")) == ["run1", "run2"]
    (tmp_path / "local/notes").write_text(DATA)
    remote.put(f"{tmp_path}/local/*/", f"{root}-uploaded", recursive=True)
    remote.mv(f"{root}/*/", f"{root}-moved/", recursive=True)
    for suffix in "copied", "uploaded", "moved":
        assert list_names(remote.ls(f"{root}-{suffix}")) == ["run1", "run2"]
    assert list_names(remote.ls(root)) == ["run3", "run4"]


FILE_OPERATIONS = {
    "rm": lambda remote, path, other: remote.rm(path, recursive=True),
    "rm_file": lambda remote, path, other: remote.rm_file(path),
    "mv-from": lambda remote, path, other: remote.mv(path, other),
    "mv-to": lambda remote, path, other: remote.mv([other], [path]),
    "cp_file": lambda remote, path, other: remote.cp_file(other, path),
    "put": lambda remote, path, other: remote.put(__file__, path),
    "copy": lambda remote, path, other: remote.copy(other, path),
    "open": lambda remote, path, other: remote.open(path, "wb"),
    "pipe": lambda remote, path, other: remote.pipe(path, b"new"),
}


@pytest.mark.parametrize("operation", FILE_OPERATIONS)
def test_file_with_trailing_slash_is_refused(runs, operation):
    remote, root = runs
    remote.pipe_file(f"{root}/other", b"other")
    with pytest.raises(NotADirectoryError):
        FILE_OPERATIONS[operation](remote, f"{root}/run3/", f"{root}/other")
    assert remote.cat_file(f"{root}/run3") == DATA.encode()


def test_destination_with_trailing_slash_is_a_directory(runs, tmp_path):
    remote, root = runs
    for name in "first", "second":
        (tmp_path / name).write_text(name)
        remote.put(str(tmp_path / name), f"{root}/uploaded/")
        remote.copy(f"{root}/uploaded/{name}", f"{root}/copied/")
    assert list_names(remote.ls(f"{root}/uploaded")) == ["first", "second"]
    assert list_names(remote.ls(f"{root}/copied")) == ["first", "second"]
    with pytest.raises(OSError):
        remote.get(f"{root}/run3", f"{tmp_path}/first/")
    assert (tmp_path / "first").read_text() == "first"


@pytest.mark.parametrize("is_chained", [False, True])
def test_get_keeps_a_file_that_a_symlink_reaches_through_another(cluster, tmp_path, is_chained):
    local_file = tmp_path / "export/users/run/input"
    local_file.parent.mkdir(parents=True)
    local_file.write_text(DATA)
    (tmp_path / "home").symlink_to("export/users")
    with mount_cluster(cluster, tmp_path / "scratch") as root:
        run = root / tmp_path.name / "run"
        run.mkdir(parents=True)
        (run.parent / "home").symlink_to("../../home")
        (run / "input").symlink_to("../home/run/input" if is_chained else "../../../home/run/input")
        assert (run / "input").read_text() == DATA
    result = cluster.run("get", "-r", f"/{tmp_path.name}/run", tmp_path / "home", check=False)
    assert result.returncode == 1 and "symlink to the destination" in result.stderr
    assert not local_file.is_symlink() and local_file.read_text() == DATA


@pytest.mark.parametrize("mount_point", ["/unmounted", "../../unmounted", "../bind-mount"])
def test_symlink_through_a_mount_of_another_host_replaces_no_file(cluster, runs, tmp_path, mount_point):
    remote, root = runs
    target = f"{mount_point}{root}/run3"
    link_path = f"{os.path.dirname(root)}/link"
    remote.client.make_symlink(target, link_path)
    (tmp_path / "runs").mkdir()
    (tmp_path / "runs/run3").symlink_to(target)
    with pytest.raises(shutil.SameFileError):
        remote.mv(link_path, f"{root}/run3")
    for command in ["mv", link_path, f"{root}/run3"], ["put", "-r", tmp_path / "runs", os.path.dirname(root)]:
        result = cluster.run(*command, check=False)
        assert result.returncode == 1 and "remove the destination first" in result.stderr
    assert remote.cat_file(f"{root}/run3") == DATA.encode()


@pytest.mark.parametrize(
    "target", ["run1/output", "../runs/run1/output", "missing", "{root}/run1/output", "/dev/null"]
)
def test_symlink_to_another_file_replaces_a_file(cluster, runs, tmp_path, target):
    remote, root = runs
    target = target.format(root=root)
    for name in "link", "second-link":
        remote.client.make_symlink(target, f"{root}/{name}")
    (tmp_path / "runs").mkdir()
    (tmp_path / "runs/link").write_text("old")
    cluster.run("get", "-r", root, tmp_path)
    assert os.readlink(tmp_path / "runs/link") == target
    cluster.run("mv", f"{root}/link", f"{root}/run3")
    remote.mv(f"{root}/second-link", f"{root}/run2/output")
    assert remote.client.read_link(f"{root}/run3") == remote.client.read_link(f"{root}/run2/output") == target


@pytest.mark.parametrize("options", [["--job=", "--dry-run"], ["--job", "--dry-run"], ["--job", "-n"]])
def test_option_without_value_does_not_consume_dry_run(cluster, runs, options):
    remote, root = runs
    status, output = cluster.try_run("purge", root, *options, "--max-size", "1MiB")
    assert status == 2 and "--job lacks its value" in output
    assert remote.cat_file(f"{root}/run3") == DATA.encode()


@pytest.mark.skipif(os.geteuid() != 0, reason="changing groups needs root")
@pytest.mark.parametrize("acl_command", ["setfacl -m u:1234:rw file", "setfacl -d -m u:1234:rw ."])
def test_put_of_stream_keeps_group_and_acl(cluster, mounts, acl_command):
    run_shell(f"echo old > file && chown :77 file && chmod 640 file && {acl_command}", mounts[0])
    path = mounts[0] / "file"

    def get_access_rights():
        status = path.stat()
        return status.st_gid, status.st_mode, {name: os.getxattr(path, name) for name in os.listxattr(path)}

    expected = get_access_rights()
    cluster.run("put", "/dev/stdin", f"/{mounts[0].name}/file", input="new")
    assert (path.read_text(), get_access_rights()) == ("new", expected)


def list_files(storage, root):
    return {os.path.relpath(path, root): storage.cat_file(path) for path in storage.find(root)}


@pytest.mark.parametrize("select", [lambda path: f"{path}*", lambda path: [path]], ids=["pattern", "list"])
@pytest.mark.parametrize("operation", ["copy", "get", "put"])
def test_selected_directory_keeps_its_name(runs, tmp_path, operation, select):
    sides = (runs[0], f"{runs[1]}-new"), (LocalFileSystem(auto_mkdir=True), str(tmp_path))
    (source, source_root), (target, target_root) = sides[operation == "put"], sides[operation == "get"]
    for name in "a", "b":
        source.pipe_file(f"{source_root}/runs/{name}/field", name.encode())
        getattr(runs[0], operation)(select(f"{source_root}/runs/{name}"), f"{target_root}/saved/", True)
    assert list_files(target, f"{target_root}/saved") == {"a/field": b"a", "b/field": b"b"}


@pytest.mark.parametrize("operation", ["copy", "get", "put"])
def test_copy_of_parent_directory_stays_in_the_destination(runs, tmp_path, operation):
    sides = (runs[0], f"{runs[1]}-new"), (LocalFileSystem(auto_mkdir=True), str(tmp_path))
    (source, source_root), (target, target_root) = sides[operation == "put"], sides[operation == "get"]
    source.pipe({f"{source_root}/run/notes": b"new", f"{source_root}/run/output/field": b"field"})
    target.pipe({f"{target_root}/archive/notes": b"old", f"{target_root}/archive/saved/kept": b"kept"})
    getattr(runs[0], operation)(f"{source_root}/run/output/..", f"{target_root}/archive/saved", True)
    expected = {"notes": b"old", "saved/kept": b"kept", "saved/notes": b"new", "saved/output/field": b"field"}
    assert list_files(target, f"{target_root}/archive") == expected


def test_listed_files_with_one_name_are_both_copied_or_refused(runs):
    remote, root = runs
    remote.pipe({f"{root}-new/a/field": b"a", f"{root}-new/b/field": b"b"})
    try:
        remote.copy([f"{root}-new/a/field", f"{root}-new/b/field"], f"{root}-saved/")
    except OSError as error:
        assert error.errno == errno.EINVAL and not remote.exists(f"{root}-saved")
    else:
        assert sorted(list_files(remote, f"{root}-saved").values()) == [b"a", b"b"]


@pytest.mark.parametrize("recursive", [False, True])
def test_double_star_stands_for_the_contents(runs, tmp_path, recursive):
    remote, root = runs
    remote.pipe({f"{root}-new/field": b"field", f"{root}-new/output/log": b"log"})
    remote.copy(f"{root}-new/**", f"{root}-saved/", recursive)
    remote.get(f"{root}-new/**", f"{tmp_path}/saved/", recursive)
    expected = {"field": b"field", "output/log": b"log"}
    assert list_files(remote, f"{root}-saved") == expected
    assert list_files(LocalFileSystem(), f"{tmp_path}/saved") == expected


@pytest.mark.parametrize("suffix", ["/", "/*"])
def test_copy_onto_one_of_its_sources_is_refused(runs, suffix):
    remote, root = runs
    remote.pipe({f"{root}-new/field": b"new", f"{root}-new/old/field": b"old"})
    with pytest.raises(shutil.SameFileError):
        remote.copy(f"{root}-new{suffix}", f"{root}-new/old/", recursive=True)
    assert list_files(remote, f"{root}-new") == {"field": b"new", "old/field": b"old"}


def test_transfer_between_two_files_with_slashes_is_refused(runs, tmp_path):
    remote, root = runs
    (tmp_path / "notes").write_text("notes")
    with pytest.raises(NotADirectoryError):
        remote.get(f"{root}/run3/", f"{tmp_path}/notes/")
    with pytest.raises(NotADirectoryError):
        remote.copy(f"{root}/run3/", f"{root}/new/")
    assert (tmp_path / "notes").read_text() == "notes" and not remote.exists(f"{root}/new")
