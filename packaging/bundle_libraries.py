"""Copies the shared libraries that an installed tree needs from a conda environment into its lib/fairfs.

Usage: bundle_libraries.py ENVIRONMENT ROOT
"""
import json
import re
import shutil
import subprocess
import sys
from pathlib import Path

HEADER_PACKAGES = "cli11 cpp-expected fmt libboost-headers nlohmann_json spdlog tomlplusplus".split()


def run_patchelf(environment: Path, *arguments: object) -> str:
    return subprocess.check_output([environment / "bin/patchelf", *map(str, arguments)], text=True)


def replace_prefix(contents: bytes, environment: Path) -> bytes:
    """Point compiled-in paths, such as those of fusermount3 and MUNGE's socket, at the system's files."""
    prefix = bytes(environment)

    def shorten_string(match: re.Match[bytes]) -> bytes:
        text = match[0].replace(prefix + b"/var/", b"/var/").replace(prefix, b"/usr")
        return text.ljust(len(match[0]), b"\0")

    return re.sub(re.escape(prefix) + rb"[^\0]*", shorten_string, contents)


def copy_licenses(environment: Path, library_names: set[str], directory: Path) -> None:
    """Copy the licenses of the packages whose libraries are bundled or whose headers are compiled in."""
    for record_path in (environment / "conda-meta").glob("*.json"):
        record = json.loads(record_path.read_text())
        is_bundled = any(f"lib/{name}" in record["files"] for name in library_names)
        if is_bundled or record["name"] in HEADER_PACKAGES:
            target = directory / f"{record['name']}-{record['version']}"
            licenses = Path(record["extracted_package_dir"], "info/licenses")
            target.mkdir(parents=True)
            (target / "SPDX").write_text(record["license"] + "\n")
            if licenses.is_dir():
                shutil.copytree(licenses, target, dirs_exist_ok=True)


def bundle_libraries(environment: Path, root: Path) -> None:
    library_directory = root / "lib/fairfs"
    pending = [(root / "bin/fairfs", "$ORIGIN/../lib/fairfs"), (root / "lib/libfairfs.so", "$ORIGIN/fairfs")]
    bundled_names: set[str] = set()
    while pending:
        path, search_path = pending.pop()
        path.write_bytes(replace_prefix(path.read_bytes(), environment))
        # DT_RPATH precedes LD_LIBRARY_PATH, which environment modules fill with other versions.
        run_patchelf(environment, "--force-rpath", "--set-rpath", search_path, path.resolve())
        for name in run_patchelf(environment, "--print-needed", path).split():
            source = environment / "lib" / name
            if name not in bundled_names and source.exists():
                bundled_names.add(name)
                copy = Path(shutil.copy(source, library_directory / name))
                subprocess.run([environment / "bin/x86_64-conda-linux-gnu-strip", copy], check=True)
                pending.append((copy, "$ORIGIN"))
    copy_licenses(environment, bundled_names, root / "share/doc/fairfs/licenses")


if __name__ == "__main__":
    bundle_libraries(Path(sys.argv[1]), Path(sys.argv[2]))
