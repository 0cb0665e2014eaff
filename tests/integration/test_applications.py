"""Unmodified applications. Each writes through one mount, or both, and is verified through the other."""
import itertools
import os
import random
import subprocess

import numpy
import pytest
import xarray
from conftest import BINARY, REPOSITORY
from mount_support import run_shell

MPI_ENVIRONMENT = {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1"}
MPIRUN = [
    "mpirun.openmpi",
    "--oversubscribe",
    "--bind-to",
    "none",
    "--timeout",
    "300",
    "--mca",
    "pml",
    "ob1",
    "--mca",
    "btl",
    "self,vader",
    "--mca",
    "mpi_yield_when_idle",
    "1",
]
MPI_IO_IMPLEMENTATIONS = ["ompio", "romio321"]


def run_mpi(directories, rank_count, *command, implementation="ompio", environment=os.environ, check=True):
    """Run `command` with the ranks' working directories alternating between `directories`."""
    arguments = []
    for directory in itertools.islice(itertools.cycle(directories), rank_count):
        arguments += [":", "-n", "1", "--wdir", directory, *command]
    result = subprocess.run(
        [*MPIRUN, "--mca", "io", implementation, *map(str, arguments[1:])],
        text=True,
        env={**environment, **MPI_ENVIRONMENT},
        capture_output=True,
    )
    assert (result.returncode == 0) == check, result.stdout + result.stderr
    return result.stdout + result.stderr


@pytest.fixture
def dataset():
    values = numpy.random.default_rng(1).integers(250, 310, (6, 45, 90)).astype("float32")
    return xarray.Dataset(
        {"temperature": (("time", "lat", "lon"), values)},
        coords={
            "time": numpy.arange("2000-01-01", "2000-01-07", dtype="datetime64[D]").astype("datetime64[ns]"),
            "lat": numpy.arange(-88.0, 90, 4),
            "lon": numpy.arange(0.0, 360, 4),
        },
    )


@pytest.mark.parametrize(
    "options",
    [
        "--rw=write --bs=1m --size=16m",
        "--rw=randwrite --bsrange=512-128k --size=8m --fallocate=none",
        "--rw=randwrite --bs=64k --size=8m --ioengine=libaio --direct=1 --iodepth=16",
        "--rw=randwrite --bs=16k --size=2m --ioengine=mmap",
        "--rw=write --bs=47008 --size=1880320 --numjobs=4 --offset_increment=1880320",
    ],
)
def test_fio_verifies_data(mounts, options):
    command = f"fio --name=job --filename=f --verify=crc32c --verify_fatal=1 --verify_state_save=0 {options}"
    run_shell(command, mounts[0])
    run_shell(f"{command} --verify_only", mounts[1])


def test_library_example_restarts_with_another_rank_count(cluster, mounts):
    program, path = BINARY.with_name("checkpoint_library"), f"/{mounts[0].name}/checkpoint"
    options = {"environment": cluster.environment}
    run_mpi(mounts, 4, program, "write", path, 20, **options)
    assert "3 ranks verified 20 MiB" in run_mpi(mounts, 3, program, "restart", path, 20, **options)
    run_mpi(mounts, 2, BINARY.with_name("checkpoint_mpi_io"), "restart", "checkpoint", 20)
    with open(mounts[1] / "checkpoint", "r+b") as file:
        os.pwrite(file.fileno(), b"x", 12_345_678)
    assert "differs" in run_mpi(mounts, 3, program, "restart", path, 20, check=False, **options)


@pytest.mark.parametrize("implementation", MPI_IO_IMPLEMENTATIONS)
@pytest.mark.parametrize("flags", [[], ["--collective"]], ids=["independent", "collective"])
def test_mpi_io_example_restarts_with_another_rank_count(mounts, implementation, flags):
    for action, rank_count in [("write", 4), ("restart", 3)]:
        output = run_mpi(
            mounts,
            rank_count,
            BINARY.with_name("checkpoint_mpi_io"),
            action,
            "checkpoint",
            11,
            *flags,
            implementation=implementation,
        )
    assert "3 ranks verified 11 MiB" in output
    assert os.listdir(mounts[1]) == ["checkpoint"] and (mounts[1] / "checkpoint").stat().st_size == 11 << 20


@pytest.mark.parametrize("implementation", MPI_IO_IMPLEMENTATIONS)
@pytest.mark.parametrize(
    "source, package", [("hdf5_field.c", "hdf5-openmpi"), ("pnetcdf_field.c", "pnetcdf")]
)
def test_parallel_library_writes_strided_field(mounts, tmp_path, implementation, source, package):
    source_path = REPOSITORY / "tests/integration/programs" / source
    run_shell(f"mpicc.openmpi '{source_path}' -o program $(pkg-config --cflags --libs {package})", tmp_path)
    for write_mode, read_mode in itertools.permutations(["collective", "independent"]):
        run_mpi(
            mounts, 4, tmp_path / "program", "write", write_mode, write_mode, implementation=implementation
        )
        run_mpi(mounts, 3, tmp_path / "program", "read", write_mode, read_mode, implementation=implementation)
        field = xarray.load_dataset(mounts[1] / write_mode, engine="netcdf4").field.values
        assert numpy.array_equal(field.ravel(), numpy.arange(48 * 1201))


def test_netcdf_tools_match_local_results(mounts, dataset, tmp_path):
    dataset.to_netcdf(tmp_path / "input.nc", unlimited_dims=["time"])
    commands = [
        f"ncdump '{tmp_path}/input.nc' > text.cdl",
        "ncgen -k classic -o classic.nc text.cdl",
        "nccopy -k netCDF-4 -d 1 classic.nc deflated.nc",
        "ncrcat deflated.nc deflated.nc joined.nc",
        "ncap2 -A -s 'celsius=temperature-273' joined.nc joined.nc",
        "ncatted -a units,celsius,c,c,degC joined.nc",
        "cdo -s -f nc4 timmean joined.nc mean.nc",
    ]
    for command, mount in zip(commands, itertools.cycle(mounts)):
        run_shell(command, mount)
        run_shell(command, tmp_path)
    actual = xarray.load_dataset(mounts[1] / "mean.nc")
    xarray.testing.assert_equal(actual, xarray.load_dataset(tmp_path / "mean.nc"))
    numpy.testing.assert_allclose(actual.celsius[0], dataset.temperature.mean("time") - 273, atol=1e-4)


def test_xarray_appends_to_netcdf4_and_zarr(mounts, dataset):
    dataset.to_netcdf(mounts[0] / "ocean.nc", engine="netcdf4", encoding={"temperature": {"zlib": True}})
    dataset.rename(temperature="copy").to_netcdf(mounts[1] / "ocean.nc", mode="a", engine="netcdf4")
    xarray.testing.assert_equal(
        xarray.load_dataset(mounts[0] / "ocean.nc"), dataset.assign(copy=dataset.temperature)
    )
    dataset.isel(time=slice(3)).to_zarr(
        mounts[0] / "ocean.zarr", encoding={"temperature": {"chunks": (2, 15, 30)}}
    )
    dataset.isel(time=slice(3, 6)).to_zarr(mounts[1] / "ocean.zarr", append_dim="time")
    xarray.testing.assert_equal(xarray.open_zarr(mounts[0] / "ocean.zarr", chunks=None), dataset)


@pytest.mark.parametrize(
    "command",
    [
        "cp -a tree/. {}",
        "rsync -aHSX --modify-window=-1 tree/ {}",
        "tar --format=posix --xattrs -SC tree -c . | tar --xattrs -C {} -xp",
    ],
)
def test_copy_preserves_tree(mounts, tmp_path, command):
    generator = random.Random(1)
    for index in range(30):
        path = tmp_path / f"tree/{index % 3}/{index % 2}/file é {index}"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(generator.randbytes(generator.randrange(1 << generator.randrange(23))))
        path.chmod(generator.choice([0o444, 0o600, 0o755]))
    run_shell(
        """echo data > linked; ln linked 0/link; ln -s ../linked 1/symlink; mkfifo fifo
                 truncate -s 9M sparse; echo end >> sparse; chmod 2750 2; touch -d 2001-02-03 . 0 linked
                 [ $UID != 0 ] || chown -h 12:34 linked 1 1/symlink""",
        tmp_path / "tree",
    )
    run_shell(command.format(mounts[0]), tmp_path)
    describe = r"""find . -printf '%p %y %m %U %G %T@ %l\n' | sort
                   find . -type f -printf '%p %n %s\n' -exec sha1sum {} + | sort"""
    assert run_shell(describe, mounts[1]) == run_shell(describe, tmp_path / "tree")


def test_git_and_compiler(mounts):
    commit = "git add .; git -c user.name=test -c user.email=test@example.com commit -qm"
    run_shell(f"git init -q; cp -r '{REPOSITORY}'/{{examples,include}} .; {commit} first", mounts[0])
    (mounts[1] / "main.c").write_text('#include <stdio.h>\nint main(void) { return puts("built") < 0; }\n')
    run_shell(f"{commit} second; git gc -q; git clone -q . clone", mounts[1])
    run_shell("git fsck --strict; git diff --exit-code; cc -c main.c", mounts[0] / "clone")
    run_shell("ar rcs main.a main.o; cc main.a -o main", mounts[0] / "clone")
    assert run_shell("./main; git log --format=%s", mounts[1] / "clone") == "built\nsecond\nfirst\n"
