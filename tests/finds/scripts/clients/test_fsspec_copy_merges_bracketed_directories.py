"""fsspec's copy and get of run[1] and run[2] into one directory leave only the data of run[2].

--control names the sources run_1 and run_2. See current_fsspec.py for the interpreter.
"""
from current_fsspec import require_current_fsspec
from harness.build import create_file_system
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict, report_difference

require_current_fsspec()
NAMES = ["run_1", "run_2"] if IS_CONTROL else ["run[1]", "run[2]"]

with LocalCluster(disk_size="256MiB") as cluster:
    filesystem = create_file_system()
    local_directory = cluster.directory / "saved"
    local_directory.mkdir()
    filesystem.mkdir("/saved")
    for name in NAMES:
        filesystem.pipe(f"/runs/{name}/field", name.encode())
        filesystem.copy(f"/runs/{name}", "/saved/", recursive=True)
        filesystem.get(f"/runs/{name}", f"{local_directory}/", recursive=True)
    expected = {f"{name}/field": name.encode() for name in NAMES}
    copied = {path.removeprefix("/saved/"): filesystem.cat_file(path) for path in filesystem.find("/saved")}
    downloaded = {
        str(path.relative_to(local_directory)): path.read_bytes() for path in local_directory.rglob("field")
    }
    filesystem.copy(f"/runs/{NAMES[0]}/field", "/single")
    differences = [
        report_difference("copy", expected, copied),
        report_difference("get", expected, downloaded),
        report_difference("copy of one file", ["/single"], filesystem.find("/single")),
    ]
    exit_with_verdict(any(differences))
