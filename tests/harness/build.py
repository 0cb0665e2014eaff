"""The paths of the program and library under test: $FAIRFS_BINARY, or those of $FAIRFS_BUILD or build/."""
import importlib
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
_DEFAULT_PROGRAM = Path(os.environ.get("FAIRFS_BUILD", SOURCE_DIRECTORY / "build")) / "bin/fairfs"
PROGRAM = os.path.abspath(os.environ.get("FAIRFS_BINARY", _DEFAULT_PROGRAM))
BUILD_DIRECTORY = Path(PROGRAM).parents[1]
LIBRARY_PATH = BUILD_DIRECTORY / "lib/libfairfs.so"


def use_python_package(directory: Path = SOURCE_DIRECTORY / "python", library: Path = LIBRARY_PATH) -> None:
    """Make this process and its children import fairfs from `directory`, and load `library`."""
    python_path = os.pathsep.join([str(directory), str(SOURCE_DIRECTORY / "tests")])
    os.environ.update(FAIRFS_LIBRARY=str(library), PYTHONPATH=python_path)
    sys.path.insert(0, str(directory))


def import_fairfs() -> Any:
    """Import the Python package. A later import returns the same module."""
    if "fairfs" not in sys.modules:
        use_python_package()
    return importlib.import_module("fairfs")


def create_file_system(**options: Any) -> Any:
    """Register fairfs:// as the package's entry point does, and return the fsspec file system."""
    import fsspec
    from fairfs.filesystem import FairfsFileSystem

    fsspec.register_implementation("fairfs", FairfsFileSystem, clobber=True)
    return fsspec.filesystem("fairfs", **options)


def compile_client(source: Path, output_directory: Path) -> Path:
    """Compile the C file `source` against libfairfs.so, and return the program's path."""
    program = output_directory / source.stem
    command = ["gcc", "-O1", "-pthread", f"-I{SOURCE_DIRECTORY / 'include'}", str(source), f"-o{program}"]
    directory = LIBRARY_PATH.parent
    subprocess.run([*command, f"-L{directory}", f"-Wl,-rpath,{directory}", "-lfairfs"], check=True)
    return program
