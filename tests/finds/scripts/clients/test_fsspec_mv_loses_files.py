"""fsspec's mv returns success and destroys acknowledged files.

With --control, the destination directory exists, and lies outside of the source.
"""
import sys

from harness.build import create_file_system
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, report_difference


def read_contents(file_system, root):
    return sorted(file_system.cat_file(path) for path in file_system.find(root))


def create_files(file_system, root, *names):
    for name in names:
        file_system.pipe_file(f"{root}/{name}", name.encode())
    return read_contents(file_system, root)


def check_move_to_new_directory(file_system, root):
    expected = create_files(file_system, root, "jan.nc", "feb.nc", "mar.nc")
    if IS_CONTROL:
        file_system.mkdir(f"{root}/archive")
    for name in ("jan.nc", "feb.nc", "mar.nc"):
        file_system.mv(f"{root}/{name}", f"{root}/archive/")
    return report_difference(
        "mv(FILE, 'archive/') for three files", expected, read_contents(file_system, root)
    )


def check_move_into_subdirectory(file_system, root, source):
    expected = create_files(file_system, root, "run/jan.nc", "run/feb.nc", "run/old/dec.nc")
    destination = "other/" if IS_CONTROL else "run/old/"
    file_system.makedirs(f"{root}/{destination}", exist_ok=True)
    try:
        file_system.mv(f"{root}/{source}", f"{root}/{destination}", recursive=True)
    except OSError as error:
        print(f"mv was refused: {error}")
    name = f"mv({source!r}, {destination!r}, recursive=True)"
    return report_difference(name, expected, sorted(set(read_contents(file_system, root))))


def check_move_of_symlink(file_system, root):
    create_files(file_system, root, "run7/jan.nc", "links/other")
    if IS_CONTROL:
        file_system.pipe_file(f"{root}/latest", b"run7")
    else:
        file_system.client.make_symlink("run7", f"{root}/latest")
    file_system.mv(f"{root}/latest", f"{root}/links/", recursive=True)
    name = "files in run7 after mv('latest', 'links/', recursive=True), where latest -> run7"
    return report_difference(name, [f"{root}/run7/jan.nc"], file_system.find(f"{root}/run7"))


with LocalCluster(disk_size="512MiB"):
    file_system = create_file_system()
    failures = [
        check_move_to_new_directory(file_system, "/a"),
        check_move_into_subdirectory(file_system, "/b", "run/*"),
        check_move_into_subdirectory(file_system, "/c", "run"),
        check_move_of_symlink(file_system, "/d"),
    ]
sys.exit(any(failures))
