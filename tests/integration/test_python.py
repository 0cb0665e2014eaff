"""The Python package, alone and under fsspec, xarray and Zarr."""
import contextlib
import errno
import multiprocessing
import os
import pickle
import random
import shutil
import signal
import stat
import struct
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import fsspec
import numpy
import pytest
import xarray
from conftest import BINARY, REPOSITORY

os.environ.setdefault("FAIRFS_LIBRARY", str(BINARY.parents[1] / "lib/libfairfs.so"))
sys.path.insert(0, str(REPOSITORY / "python"))
import fairfs  # noqa: E402
from fairfs.filesystem import FairfsFileSystem  # noqa: E402

fsspec.register_implementation("fairfs", FairfsFileSystem)


@pytest.fixture
def client(cluster):
    with fairfs.Client(cluster.config_path) as connected_client:
        yield connected_client


@pytest.fixture
def directory(client, tmp_path):
    client.make_directory(tmp_path.name)
    return f"/{tmp_path.name}"


@pytest.fixture
def filesystem(cluster):
    return fsspec.filesystem("fairfs", config_path=str(cluster.config_path))


def test_file_matches_local_file(client, directory, tmp_path):
    generator = random.Random(1)
    with client.open(f"{directory}/f", "w+") as file, open(tmp_path / "f", "w+b", buffering=0) as reference:
        for _ in range(200):
            size = generator.randrange(1 << generator.randrange(22))
            method, *arguments = generator.choice(
                [
                    ("write", generator.randbytes(size)),
                    ("read", size),
                    ("read",),
                    ("seek", size),
                    ("tell",),
                    ("seek", size, os.SEEK_END),
                    ("truncate", size),
                ]
            )
            assert getattr(file, method)(*arguments) == getattr(reference, method)(*arguments)


def test_arrays_and_appends_from_threads(client, directory):
    values = numpy.arange(300_000.0).reshape(30, -1)
    values.flags.writeable = False
    with client.open(f"{directory}/f", "a+") as file, ThreadPoolExecutor(8) as pool:
        for expected, offset in zip(values, pool.map(file.append, values)):
            actual = numpy.empty_like(expected)
            assert file.read_into_at(offset, actual) == expected.nbytes and (actual == expected).all()
        with pytest.raises(BufferError):
            file.write(values[:, ::2])
        with pytest.raises(TypeError):
            file.read_into_at(0, values)
    with pytest.raises(ValueError, match="closed"):
        file.read(1)


def test_names_and_attributes(client, directory):
    client.set_layout(directory, fairfs.Layout(1 << 16, 2))
    client.make_directories(f"{directory}/a/b")
    with client.open(f"{directory}/a/é", "x", write_behind_bytes=1 << 20) as file:
        file.write(b"data")
    client.link(f"{directory}/a/é", f"{directory}/link")
    client.rename(f"{directory}/link", f"{directory}/a/c")
    client.make_symlink("c", f"{directory}/a/d")
    client.set_attributes(f"{directory}/a/c", permissions=0o600, modification_time_ns=123)
    attributes = client.stat(f"{directory}/a/d")
    assert (attributes.size, attributes.link_count, attributes.modification_time_ns) == (4, 2, 123)
    assert attributes.mode == stat.S_IFREG | 0o600
    assert list(client.list_directory(f"{directory}/a")) == ["b", "c", "d", "é"]
    assert client.read_link(f"{directory}/a/d") == "c"
    assert client.get_layout(f"{directory}/a/c") == fairfs.Layout(1 << 16, 2)
    assert 0 < client.get_usage().free_bytes <= client.get_usage().capacity_bytes


def test_errors_have_class_errno_and_path(client, directory):
    with pytest.raises(FileNotFoundError) as failure:
        client.open(f"{directory}/f")
    assert (failure.value.errno, failure.value.filename) == (errno.ENOENT, f"{directory}/f")
    client.open(f"{directory}/f", "x").close()
    for expected, function in [
        (FileExistsError, lambda: client.open(f"{directory}/f", "x")),
        (FileExistsError, lambda: client.make_directories(f"{directory}/f")),
        (IsADirectoryError, lambda: client.open(directory)),
        (NotADirectoryError, lambda: client.list_directory(f"{directory}/f")),
        (ValueError, lambda: client.unlink(f"{directory}/f\0g")),
        (ValueError, lambda: client.open(f"{directory}/f", "rw")),
        (ValueError, lambda: client.open(f"{directory}/f").read_at(-1, 1)),
        (OSError, lambda: fairfs.Client("/missing.toml").stat("/")),
    ]:
        with pytest.raises(expected):
            function()


def test_file_survives_fork_and_pickling(client, directory):
    with client.open(f"{directory}/f", "w+") as file:
        file.write(b"parent")
        child = multiprocessing.get_context("fork").Process(target=file.write_at, args=(6, b" child"))
        child.start()
        child.join()
        assert child.exitcode == 0 and file.read_at(0, 99) == b"parent child"
        pickled = pickle.dumps(file)
    assert pickle.loads(pickled).read() == b" child"
    client.unlink(f"{directory}/f")
    client.open(f"{directory}/f", "w").close()
    with pytest.raises(OSError) as failure:
        pickle.loads(pickled).read()
    assert failure.value.errno == errno.ESTALE


def test_unreachable_cluster_is_interruptible_and_never_a_missing_file(start_cluster):
    cluster = start_cluster("--servers", 2)
    cluster.control("kill", "--server", "all")
    filesystem = FairfsFileSystem(str(cluster.config_path), timeout_s=0.2)
    for function in (filesystem.exists, lambda path: filesystem.cat([path], on_error="omit")):
        with pytest.raises(OSError):
            function("/f")
    previous_handler = signal.signal(signal.SIGALRM, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt):
        signal.setitimer(signal.ITIMER_REAL, 0.3)
        fairfs.Client(cluster.config_path).stat("/")
    signal.signal(signal.SIGALRM, previous_handler)


def test_fsspec_operations(filesystem, directory, tmp_path):
    filesystem.pipe({f"fairfs://{directory}/a/{index}": b"012345"[:index] for index in range(7)})
    filesystem.copy(f"{directory}/a", f"{directory}/b", recursive=True)
    filesystem.mv(f"{directory}/b", f"{directory}/c/d")
    assert filesystem.du(f"{directory}/c") == 21 and len(filesystem.glob(f"{directory}/c/d/*")) == 7
    assert filesystem.cat_file(f"{directory}/c/d/6", 1, -2) == b"123"
    with filesystem.open(f"{directory}/a/2", "at") as file:
        file.write("\nline\n")
    with filesystem.open(f"{directory}/a/2") as file:
        assert file.readline() == b"01\n" and pickle.loads(pickle.dumps(file)).read() == b"line\n"
    with pytest.raises(shutil.SameFileError):
        filesystem.cp_file(f"{directory}/a/2", f"{directory}/a/2")
    filesystem.get(f"{directory}/a/2", str(tmp_path / "f"))
    filesystem.rm([f"{directory}/a", f"{directory}/c"], recursive=True)
    filesystem.put(str(tmp_path / "f"), f"{directory}/f")
    assert filesystem.ls(directory) == [f"{directory}/f"]
    assert filesystem.cat(f"{directory}/f") == b"01\nline\n"


def sum_temperature(dataset):
    return float(dataset.temperature.sum())


@pytest.mark.parametrize("name", ["run[1]", "run?", "run*"])
def test_fsspec_rm_and_cat_take_a_name_with_pattern_characters_literally(filesystem, directory, name):
    filesystem.pipe({f"{directory}/run1/key": b"other", f"{directory}/{name}/key": b"own"})
    assert filesystem.cat(f"{directory}/{name}/key") == b"own"
    filesystem.rm(f"{directory}/{name}", recursive=True)
    with pytest.raises(FileNotFoundError):
        filesystem.rm(f"{directory}/run[1]", recursive=True)
    assert filesystem.cat(f"{directory}/run*/key") == {f"{directory}/run1/key": b"other"}


@pytest.mark.parametrize("name", ["run[1]", "run?", "run*"])
@pytest.mark.parametrize("method_name", ["copy", "get", "put", "mv"])
@pytest.mark.parametrize("source_suffix, destination_suffix", [("", ""), ("/a[1]", "/a[1]"), ("/a*", "/")])
def test_fsspec_transfers_take_a_name_with_pattern_characters_literally(
    filesystem, directory, tmp_path, name, method_name, source_suffix, destination_suffix
):
    local = fsspec.filesystem("file", auto_mkdir=True), tmp_path
    source_filesystem, source = local if method_name == "put" else (filesystem, directory)
    destination_filesystem, destination = local if method_name == "get" else (filesystem, directory)
    expected = {"a[1]": b"own", "a[2]": b"own too"}
    source_filesystem.pipe({f"{source}/{name}/{key}": value for key, value in expected.items()})
    source_filesystem.pipe(f"{source}/run1/a1", b"other")
    if source_suffix:
        destination_filesystem.mkdir(f"{destination}/new")
    getattr(filesystem, method_name)(
        f"{source}/{name}{source_suffix}", f"{destination}/new{destination_suffix}", recursive=True
    )
    if source_suffix == "/a[1]":
        del expected["a[2]"]
    paths = destination_filesystem.find(f"{destination}/new")
    assert {path: destination_filesystem.cat_file(path) for path in paths} == {
        f"{destination}/new/{key}": value for key, value in expected.items()
    }
    assert source_filesystem.cat_file(f"{source}/run1/a1") == b"other"


def test_fsspec_keeps_the_match_of_a_literal_name(filesystem, directory):
    filesystem.pipe({f"{directory}/run1/key": b"other", f"{directory}/run[1]/key": b"own"})
    filesystem.rm(f"{directory}/run[1]/*")
    filesystem.rmdir(f"{directory}/run[1]")
    with pytest.raises(FileNotFoundError):
        filesystem.mv(f"{directory}/run[1]", f"{directory}/moved")
    assert filesystem.find(directory) == [f"{directory}/run1/key"]


def test_xarray_and_zarr_without_mount(cluster, directory):
    values = numpy.random.default_rng(1).random((8, 90, 180))
    dataset = xarray.Dataset({"temperature": (("time", "y", "x"), values)})
    url, options = f"fairfs:/{directory}/ocean.zarr", {"config_path": str(cluster.config_path)}
    dataset.isel(time=slice(6)).to_zarr(
        url, storage_options=options, encoding={"temperature": {"chunks": (2, 30, 90)}}
    )
    dataset.isel(time=slice(6, 8)).to_zarr(url, storage_options=options, append_dim="time")
    stored = xarray.open_zarr(url, storage_options=options, chunks=None)
    with multiprocessing.get_context("fork").Pool(2) as pool:
        assert pool.map(sum_temperature, [stored] * 2) == [sum_temperature(dataset)] * 2
    xarray.testing.assert_identical(stored.load(), dataset)


def test_installed_package_registers_protocol(cluster, directory, tmp_path):
    shutil.copytree(REPOSITORY / "python", tmp_path / "source")
    subprocess.run(
        [
            sys.executable,
            "-m",
            "pip",
            "install",
            "--quiet",
            "--no-index",
            "--no-build-isolation",
            "--target",
            tmp_path / "site",
            tmp_path / "source",
        ],
        check=True,
    )
    assert (tmp_path / "site/fairfs/py.typed").exists()
    # The file is left open: the interpreter must flush it as it exits.
    source = f"import fsspec; (file := fsspec.filesystem('fairfs').open('{directory}/f', 'wb')).write(b'x')"
    subprocess.run(
        [sys.executable, "-c", source],
        check=True,
        timeout=60,
        env=cluster.environment | {"PYTHONPATH": str(tmp_path / "site")},
    )
    cluster.run("get", f"{directory}/f", tmp_path / "f")
    assert (tmp_path / "f").read_bytes() == b"x"


@pytest.mark.parametrize("pattern, expected_names", [
    ("[!g]*.nc", ["!.nc", "a.nc", "h.nc"]),
    ("[!g-h!]*", ["a.nc"]),
    ("[a!]*.nc", ["!.nc", "a.nc"]),
    ("g*/[!]g].n?", ["group/a.nc"]),
])
def test_fsspec_patterns_negate_character_classes(filesystem, directory, pattern, expected_names):
    paths = {f"{directory}/{name}.nc" for name in ("!", "a", "g", "h", "group/a", "group/g")}
    filesystem.pipe(dict.fromkeys(paths, b"data"))
    expected_paths = [f"{directory}/{name}" for name in expected_names]
    matches = filesystem.glob(f"{directory}/{pattern}", detail=True)
    filesystem.rm(f"{directory}/{pattern}")
    assert set(filesystem.find(directory)) == paths.difference(expected_paths)
    assert list(matches) == expected_paths


@pytest.mark.parametrize("pattern, name", [("*[?]*", "a?b"), ("*[*]b", "a*b"), ("?[[]b", "a[b")])
def test_fsspec_pattern_escapes_a_wildcard_with_a_class(filesystem, directory, pattern, name):
    paths = {f"{directory}/a{character}b" for character in "?*[].^"}
    filesystem.pipe(dict.fromkeys(paths, b"data"))
    assert filesystem.glob(f"{directory}/{pattern}") == [f"{directory}/{name}"]
    filesystem.rm(f"{directory}/{pattern}")
    assert set(filesystem.find(directory)) == paths - {f"{directory}/{name}"}


def test_write_of_forked_worker_is_stored_although_it_closes_nothing(client, directory):
    data = b"x" * (8 << 20)
    with client.open(f"{directory}/file", "w+", write_behind_bytes=64 << 20) as file:
        worker = multiprocessing.get_context("fork").Process(target=file.write_at, args=(0, data))
        worker.start()
        worker.join(60)
        assert worker.exitcode == 0
        assert file.read_at(0, len(data)).count(b"x") == len(data)


def test_fsspec_mv_renames_lists_patterns_and_directories(filesystem, directory):
    def list_files():
        return {path[len(directory) + 1 :]: filesystem.cat(path) for path in filesystem.find(directory)}

    def move(source, destination):
        add_prefix = f"{directory}/{{}}".format
        paths = [add_prefix(path) if isinstance(path, str) else list(map(add_prefix, path))
                 for path in (source, destination)]
        filesystem.mv(*paths, recursive=True)

    filesystem.pipe({f"{directory}/{name}": name.encode() for name in ("b", "a", "r1/x", "r2/x", "old/r1/y")})
    move(["b", "a"], ["new_b", "new_a"])
    move("r*/x", "old")
    move("new_*", "top/")
    move("top", "old")
    expected = {"old/new_a": b"a", "old/new_b": b"b", "old/r1/x": b"r1/x", "old/r2/x": b"r2/x",
                "old/r1/y": b"old/r1/y"}
    assert list_files() == expected
    for source, destination in ("old/*", "old/r2"), (["old/new_a", "old/new_b"], ["old/new_b", "c"]):
        with pytest.raises(OSError):
            move(source, destination)
    assert list_files() == expected


def test_missing_cluster_file_is_never_a_missing_path(tmp_path):
    filesystem = FairfsFileSystem(str(tmp_path / "cluster.toml"))
    for function in (filesystem.exists, filesystem.cat_file):
        with pytest.raises(ConnectionError):
            function("/f")


def test_position_does_not_wrap_with_a_numpy_offset(client, directory):
    with client.open(f"{directory}/f", "w") as file:
        assert type(file.seek(numpy.uint32(2**32 - 4))) is int


def test_library_cannot_write_running_program(client, mounts):
    shutil.copy("/bin/cat", mounts[0] / "cat")
    path = f"/{mounts[0].name}/cat"
    with subprocess.Popen([mounts[0] / "cat"], stdin=subprocess.PIPE) as program:
        for mode in ("r+", "w"):
            with pytest.raises(BlockingIOError, match="is executing"):
                client.open(path, mode)
    assert program.returncode == 0
    with client.open(path, "r+"), pytest.raises(OSError, match="Text file busy"):
        subprocess.run([mounts[0] / "cat", os.devnull])
    subprocess.run([mounts[0] / "cat", os.devnull], check=True)
    with open(mounts[0] / "cat", "rb"):
        client.open(path, "r+").close()


@pytest.mark.parametrize("source_count, expected_count", [(1, 1), (0, 2)])
def test_fsspec_mv_into_project_keeps_layout(cluster, filesystem, directory, source_count, expected_count):
    filesystem.mkdir(f"{directory}/project")
    cluster.run("quota", "set", "--project", f"{directory}/project", "--bytes", "1GiB")
    filesystem.pipe(f"{directory}/run/file", b"data")
    filesystem.client.set_layout(f"{directory}/project", fairfs.Layout(stripe_count=2))
    filesystem.client.set_layout(f"{directory}/run", fairfs.Layout(stripe_count=source_count))
    filesystem.mv(f"{directory}/run", f"{directory}/project/run")
    assert filesystem.client.get_layout(f"{directory}/project/run").stripe_count == expected_count


def test_fsspec_mv_into_project_keeps_permissions(cluster, client, filesystem, directory):
    filesystem.mkdir(f"{directory}/project")
    cluster.run("quota", "set", "--project", f"{directory}/project", "--bytes", "1GiB")
    filesystem.pipe(f"{directory}/private/file", b"data")
    client.set_attributes(f"{directory}/private", permissions=0o710)
    filesystem.mv(f"{directory}/private", f"{directory}/project/private", recursive=True)
    assert stat.S_IMODE(client.stat(f"{directory}/project/private").mode) == 0o710


@pytest.mark.parametrize("has_acl", [True, False])
def test_fsspec_mv_into_project_keeps_acls(cluster, filesystem, mounts, has_acl):
    def describe_directory(path):
        return path.stat().st_mode, {name: os.getxattr(path, name) for name in os.listxattr(path)}

    root, directory = mounts[0], f"/{mounts[0].name}"
    (root / "project").mkdir()
    cluster.run("quota", "set", "--project", f"{directory}/project", "--bytes", "1GiB")
    (root / "private").mkdir(0o700 if has_acl else 0o750)
    (root / "private/file").touch()  # An empty directory would be renamed.
    os.setxattr(root / "private", "user.origin", b"model")
    # The entries are the owner, one named user, the group, the mask and others.
    entries = [(1, 7, -1), (2, 7, 61000), (4, 0, -1), (16, 7, -1), (32, 0, -1)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    if has_acl:
        os.setxattr(root / "private", "system.posix_acl_access", acl)
    os.setxattr(root / ("private" if has_acl else "project"), "system.posix_acl_default", acl)
    expected = describe_directory(root / "private")
    filesystem.mv(f"{directory}/private", f"{directory}/project/private")
    assert describe_directory(root / "project/private") == expected


def test_fsspec_repeated_mv_into_project_keeps_permissions(cluster, client, filesystem, directory):
    filesystem.mkdir(f"{directory}/project")
    filesystem.pipe({f"{directory}/run/{index}": bytes(1 << 20) for index in range(4)})
    client.set_attributes(f"{directory}/run", permissions=0o751)
    cluster.run("quota", "set", "--project", f"{directory}/project", "--bytes", "2MiB")
    with pytest.raises(OSError, match=str(errno.EDQUOT)):
        filesystem.mv(f"{directory}/run", f"{directory}/project/run")
    cluster.run("quota", "set", "--project", f"{directory}/project", "--bytes", "1GiB")
    filesystem.mv(f"{directory}/run", f"{directory}/project/run")
    assert stat.S_IMODE(client.stat(f"{directory}/project/run").mode) == 0o751


@pytest.mark.parametrize("recursive", [False, True])
@pytest.mark.parametrize("method", ["copy", "get", "put"])
def test_fsspec_transfers_pair_unsorted_lists(filesystem, directory, tmp_path, method, recursive):
    names = ["step9", "step10"]
    for name in names:
        filesystem.pipe(f"{directory}/{name}", name.encode())
        (tmp_path / name).write_text(name)
    sources = [f"{tmp_path if method == 'put' else directory}/{name}" for name in names]
    destinations = [f"{tmp_path if method == 'get' else directory}/{name}.copy" for name in names]
    getattr(filesystem, method)(sources, destinations, recursive=recursive)
    destination_filesystem = fsspec.filesystem("file") if method == "get" else filesystem
    assert [destination_filesystem.cat(path).decode() for path in destinations] == names
    with pytest.raises(ValueError):
        getattr(filesystem, method)(sources, destinations[:1], recursive=recursive)


@pytest.mark.parametrize("names", [("out/*", ""), (["out/result", "out/out/result"], ["new/z", "new//z"])])
def test_fsspec_mv_replaces_none_of_its_sources(filesystem, directory, names):
    expected = {f"{directory}/out/result": b"outer", f"{directory}/out/out/result": b"inner"}
    filesystem.pipe(expected)
    add_prefix = f"{directory}/{{}}".format
    paths = [add_prefix(name) if isinstance(name, str) else list(map(add_prefix, name)) for name in names]
    with pytest.raises(OSError, match="the destination is repeated"):
        filesystem.mv(*paths, recursive=True)
    assert filesystem.cat(filesystem.find(directory)) == expected


def test_fsspec_mv_pairs_unsorted_tuple(filesystem, directory):
    filesystem.pipe({f"{directory}/9": b"9", f"{directory}/10": b"10"})
    filesystem.mv((f"{directory}/9", f"{directory}/10"), [f"{directory}/new9", f"{directory}/new10"])
    assert filesystem.cat(f"{directory}/new9") == b"9"


def test_fsspec_mv_stays_in_its_destination(filesystem, directory):
    filesystem.pipe({f"{directory}/{name}": b"" for name in ("run/out/a", "run/b", "b")})
    filesystem.mv([f"{directory}/run/out/a", f"{directory}/run/out/../b"], f"{directory}/new/")
    assert filesystem.find(directory) == [f"{directory}/{name}" for name in ("b", "new/b", "new/out/a")]


def test_mv_of_symlink_onto_its_target_is_refused(cluster, client, filesystem, directory):
    filesystem.pipe(f"{directory}/data/file", b"data")
    client.make_directory(f"{directory}/links")
    client.make_symlink("../data/file", f"{directory}/links/file")
    for source in ("links/file", "links"):
        with pytest.raises(shutil.SameFileError):
            filesystem.mv(f"{directory}/{source}", f"{directory}/data")
    result = cluster.run("mv", f"{directory}/links/file", f"{directory}/data", check=False)
    assert result.returncode == 1 and "symlink to the destination" in result.stderr
    assert filesystem.cat(f"{directory}/links/file") == b"data"


@pytest.mark.parametrize("is_upload", [True, False])
def test_fsspec_transfer_of_mounted_file_onto_itself_is_refused(filesystem, mounts, is_upload):
    def transfer_file(source_name, destination_name):
        if is_upload:
            return filesystem.put(str(mounts[0] / source_name), f"/{mounts[0].name}/{destination_name}")
        filesystem.get(f"/{mounts[0].name}/{source_name}", str(mounts[0] / destination_name))

    (mounts[0] / "file").write_text("data")
    (mounts[0] / "other").touch()
    with pytest.raises(shutil.SameFileError):
        transfer_file("file", "file")
    transfer_file("file", "other")
    assert (mounts[0] / "other").read_text() == "data"


def test_fortran_ordered_array_is_transferred_in_memory_order(client, directory):
    expected = numpy.asfortranarray(numpy.arange(6).reshape(2, 3))
    actual = numpy.zeros_like(expected)
    with client.open(f"{directory}/array", "w+") as file:
        file.write_at(0, expected)
        assert file.read_into_at(0, actual) == expected.nbytes and (actual == expected).all()
        assert file.read() == expected.tobytes("F")


@pytest.mark.parametrize("names", [("old", "new"), ("old/data", "new/"), ("old/*/file", "new")])
def test_fsspec_mv_follows_no_symlink_below_its_destination(client, filesystem, directory, names):
    filesystem.pipe({f"{directory}/{name}/file": name.encode() for name in ("old/data", "old/x", "private")})
    client.make_directory(f"{directory}/new")
    client.make_symlink("../private", f"{directory}/new/data")
    with pytest.raises(NotADirectoryError):
        filesystem.mv(*[f"{directory}/{name}" for name in names])
    assert filesystem.cat(f"{directory}/private/file") == b"private"
    filesystem.mv(f"{directory}/old/data", f"{directory}/new/data")
    assert filesystem.cat(f"{directory}/private/file") == b"old/data"


def test_fsspec_mv_follows_no_symlink_that_replaces_its_source(client, filesystem, directory, monkeypatch):
    def list_directory(path):
        if path.endswith("/data"):
            client.rename(f"{directory}/old/data", f"{directory}/replaced")
            client.make_symlink("../private", f"{directory}/old/data")
        return client.list_directory(path)

    for name in ("old/data", "new/data", "private"):
        filesystem.pipe(f"{directory}/{name}/file", name.encode())
    monkeypatch.setattr(filesystem.client, "list_directory", list_directory)
    with pytest.raises(NotADirectoryError) as raised:
        filesystem.mv(f"{directory}/old", f"{directory}/new")
    assert pickle.loads(pickle.dumps(raised.value)).filename == f"{directory}/old/data"
    assert filesystem.cat(f"{directory}/new/data/file") == b"old/data"


@pytest.mark.parametrize("names", [("old/data", "new/data"), ("old/*/file", "new")])
def test_fsspec_mv_follows_no_symlink_that_replaces_a_new_directory(
    cluster, client, filesystem, directory, monkeypatch, names
):
    def make_directory(path, *arguments):
        inode = client.make_directory(path, *arguments)
        if path.endswith("/data"):
            client.rename(f"{directory}/new/data", f"{directory}/new/replaced")
            client.make_symlink("../private", f"{directory}/new/data")
        return inode

    filesystem.pipe({f"{directory}/{name}/file": name.encode() for name in ("old/data", "old/x", "private")})
    client.set_attributes(f"{directory}/private", permissions=0o700)
    client.make_directory(f"{directory}/new")
    cluster.run("quota", "set", "--project", f"{directory}/new", "--bytes", "1GiB")
    monkeypatch.setattr(filesystem.client, "make_directory", make_directory)
    with contextlib.suppress(NotADirectoryError):
        filesystem.mv(*[f"{directory}/{name}" for name in names])
    assert filesystem.exists(f"{directory}/new/replaced")
    assert stat.S_IMODE(client.stat(f"{directory}/private").mode) == 0o700
    assert filesystem.cat(f"{directory}/private/file") == b"private"


def test_fsspec_mv_follows_no_symlink_that_appears_during_it(client, filesystem, directory, monkeypatch):
    def replace_destination_and_list(path):
        client.rename(f"{directory}/new/data", f"{directory}/replaced")
        client.make_symlink("../private", f"{directory}/new/data")
        return client.list_directory(path)

    def list_directory(path):
        return (replace_destination_and_list if path.endswith("/data") else client.list_directory)(path)

    for name in ("old/data", "new/data", "private"):
        filesystem.pipe(f"{directory}/{name}/file", name.encode())
    monkeypatch.setattr(filesystem.client, "list_directory", list_directory)
    filesystem.mv(f"{directory}/old", f"{directory}/new")
    assert filesystem.cat(f"{directory}/private/file") == b"private"


def test_fsspec_mv_of_pattern_keeps_permissions_of_directories(client, filesystem, directory):
    filesystem.pipe({f"{directory}/runs/{name}/out/a.nc": b"" for name in ("private", "public")})
    client.set_attributes(f"{directory}/runs/private", permissions=0o710)
    filesystem.mv(f"{directory}/runs/*/out/*.nc", f"{directory}/archive/")
    names = ["", "private", "private/out", "public"]
    modes = [stat.S_IMODE(client.stat(f"{directory}/archive/{name}").mode) for name in names]
    assert modes == [0o755, 0o710, 0o755, 0o755]


@pytest.mark.parametrize("target", ["{root}/data/file", "../absolute/file", "../chain"])
def test_mv_of_symlink_through_mount_onto_its_target_is_refused(cluster, filesystem, mounts, target):
    root, directory = mounts[0], f"/{mounts[0].name}"
    filesystem.pipe({f"{directory}/{name}": b"data" for name in ("data/file", "links/a", "links/b")})
    (root / "absolute").symlink_to(root / "data")
    (root / "chain").symlink_to("absolute/file")
    (root / "links/file").symlink_to(target.format(root=root))
    with pytest.raises(shutil.SameFileError):
        filesystem.mv(f"{directory}/links/file", f"{directory}/data")
    result = cluster.run("mv", f"{directory}/links/file", f"{directory}/data", check=False)
    assert result.returncode == 1 and "symlink to the destination" in result.stderr
    filesystem.mv(f"{directory}/links/file", f"{directory}/links/a")
    cluster.run("mv", f"{directory}/links/a", f"{directory}/links/b")
    assert (root / "links/b").samefile(root / "data/file")


def test_get_of_relative_symlink_onto_its_target_is_refused(cluster, mounts):
    root = mounts[0]
    (root / "links").mkdir()
    (root / "file").write_text("data")
    (root / "links/file").symlink_to("../file")
    result = cluster.run("get", "-r", f"/{root.name}/links/.", root, check=False)
    assert result.returncode == 1 and "symlink to the destination" in result.stderr
    assert (root / "file").read_text() == "data"
    assert sorted(os.listdir(root)) == ["file", "links"]


def test_get_of_file_onto_itself_is_refused(cluster, mounts):
    path = mounts[0] / "file"
    path.write_text("data")
    inode = path.stat().st_ino
    result = cluster.run("get", f"/{mounts[0].name}/file", path, check=False)
    assert result.returncode == 1 and "are one file" in result.stderr
    assert path.stat().st_ino == inode


def read_tree(filesystem, root):
    return {path.removeprefix(f"{root}/"): filesystem.cat_file(path) for path in filesystem.find(root)}


@pytest.fixture(params=["copy", "get", "put"])
def transfer(request, filesystem, directory, tmp_path):
    """The method, and the file system and the directory of both its source and its destination."""
    local, remote = (fsspec.filesystem("file", auto_mkdir=True), str(tmp_path)), (filesystem, directory)
    sides = {"copy": remote + remote, "get": remote + local, "put": local + remote}
    return getattr(filesystem, request.param), *sides[request.param]


@pytest.mark.parametrize("names", [["run[1]", "run[2]"], ["run_1", "run_2"]])
def test_fsspec_destination_with_slash_receives_each_directory_by_name(transfer, names):
    method, source_filesystem, source, destination_filesystem, destination = transfer
    for name in names:
        source_filesystem.pipe_file(f"{source}/{name}/field", name.encode())
        method(f"{source}/{name}", f"{destination}/saved/", recursive=True)
    expected = {f"{name}/field": name.encode() for name in names}
    assert read_tree(destination_filesystem, f"{destination}/saved") == expected
    method(f"{source}/{names[0]}/field", f"{destination}/single")
    assert destination_filesystem.cat_file(f"{destination}/single") == names[0].encode()


@pytest.mark.parametrize("name", ["store", "store[1]"])
@pytest.mark.parametrize("suffix", ["", "/"])
def test_fsspec_repeated_transfer_of_source_with_slash_updates_the_copy(transfer, name, suffix):
    method, source_filesystem, source, destination_filesystem, destination = transfer
    for version in b"old", b"new":
        source_filesystem.pipe_file(f"{source}/{name}/chunk", version)
        method(f"{source}/{name}/", f"{destination}/saved{suffix}", recursive=True)
    assert read_tree(destination_filesystem, f"{destination}/saved") == {"chunk": b"new"}


@pytest.mark.parametrize("old_size", [0, 1000, (1 << 20) - 1, 1 << 20, (1 << 20) + 1000])
@pytest.mark.parametrize("growth", [1000, 3 << 20])
@pytest.mark.parametrize("method_name", ["read", "cat", "cat_range"])
def test_read_to_the_end_includes_a_write_after_the_size_query(
    client, filesystem, directory, monkeypatch, old_size, growth, method_name
):
    path, expected = f"{directory}/file", random.Random(1).randbytes(old_size + growth)
    filesystem.pipe_file(path, bytes(old_size))

    def get_size_and_overwrite(file):
        size = file.stat().size
        with client.open(path, "r+") as writer:
            writer.write_at(0, expected)
        return size

    monkeypatch.setattr(fairfs.File, "size", property(get_size_and_overwrite))
    if method_name == "read":
        with client.open(path) as file:
            assert file.read() == expected
    elif method_name == "cat":
        assert filesystem.cat(path) == expected
    else:
        assert filesystem.cat_file(path, 10, old_size + 2000) == expected[10:][: old_size + 1990]
