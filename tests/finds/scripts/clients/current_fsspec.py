"""Selects an interpreter whose fsspec has the copy rules of releases since 2023."""
import os
import sys


def require_current_fsspec() -> None:
    """Execute this script again with $FAIRFS_FSSPEC_PYTHON if it is set. Exit with 2 for an old fsspec."""
    if interpreter := os.environ.pop("FAIRFS_FSSPEC_PYTHON", None):
        os.execv(interpreter, [interpreter, *sys.argv])
    import fsspec

    print(f"fsspec {fsspec.__version__}")
    if int(fsspec.__version__.split(".")[0]) < 2024:
        print("set FAIRFS_FSSPEC_PYTHON to an interpreter with fsspec 2024 or later")
        sys.exit(2)
