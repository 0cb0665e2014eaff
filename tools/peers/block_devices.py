"""Loop devices on memory-backed files, with or without the disk model in between."""
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from processes import run_command, start_daemon, wait_until

# kReferenceFlashModel in src/common/cluster_config.h.
FLASH_MODEL = {"bandwidth_mib_s": 3000, "seek_ms": 0.02, "flush_ms": 0.02, "read_concurrency": 64}


def create_block_device(
    stack: ExitStack, binary_directory: Path, backing_path: Path, size: int, model: dict[str, float] | None
) -> Path:
    """Return a blank device. `model` is the `disk` table of a workload file."""
    with backing_path.open("wb") as backing:
        for _ in range(size >> 24):
            backing.write(bytes(1 << 24))
    source_path = backing_path
    if model:
        source_path = backing_path.with_suffix(".model")
        source_path.touch()
        start_daemon(
            stack,
            backing_path.with_suffix(".log"),
            binary_directory / "model_disk",
            backing_path,
            source_path,
            model["bandwidth_mib_s"],
            model["seek_ms"],
            model["flush_ms"],
            model.get("read_concurrency", 1),
        )
        wait_until(lambda: source_path.stat().st_size, f"mounting {source_path}")
        stack.callback(run_command, "umount", "--lazy", source_path)
    device = Path(
        run_command("losetup", "--find", "--show", "--sector-size=4096", "--direct-io=on", source_path)
    )
    # The kernel defers the detachment until the last close, so it also happens if this program is killed.
    stack.enter_context(device.open("rb"))
    run_command("losetup", "--detach", device)
    is_hard_disk = model is not None and model != FLASH_MODEL
    Path("/sys/block", device.name, "queue/rotational").write_text(str(int(is_hard_disk)))
    return device


def create_block_devices(
    stack: ExitStack,
    binary_directory: Path,
    directory: Path,
    count: int,
    size: int,
    model: dict[str, float] | None,
    name_prefix: str = "disk",
) -> list[Path]:
    paths = [directory / f"{name_prefix}{index}" for index in range(count)]
    with ThreadPoolExecutor(count) as pool:
        return list(
            pool.map(lambda path: create_block_device(stack, binary_directory, path, size, model), paths)
        )


def is_rotational(device: Path) -> bool:
    return Path("/sys/block", device.name, "queue/rotational").read_text().strip() == "1"


def set_read_ahead(devices: list[Path], size_kib: int) -> None:
    for device in devices:
        Path("/sys/block", device.name, "queue/read_ahead_kb").write_text(str(size_kib))
