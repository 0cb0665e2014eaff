"""Seeded random operations through two mounts, compared with a local file system."""
import os
import random
import stat

import pytest

NAMES = ["a", "b", "c", "d", "a/a", "a/b", "b/a", "a/a/c"]
OFFSETS = [0, 4096, 65536, 1 << 20, 33 << 20]


def describe_node(result):
    is_directory = stat.S_ISDIR(result.st_mode)
    return result.st_mode, None if is_directory else (result.st_size, result.st_nlink)


def choose_operation(generator):
    """Return a function of a root directory and its list of open descriptors."""
    name, other = generator.choice(NAMES), generator.choice(NAMES)
    offset = max(0, generator.choice(OFFSETS) + generator.randint(-70_000, 70_000))
    data = generator.randbytes(generator.choice([1, 100, 5000, 200_000]))
    flags = os.O_RDWR | generator.choice(
        [0, os.O_CREAT, os.O_CREAT | os.O_EXCL, os.O_CREAT | os.O_TRUNC, os.O_APPEND]
    )
    index, mode = generator.randrange(1000), generator.choice([0o700, 0o755])
    path_operations = [
        lambda root, files: files.append(os.open(root / name, flags, 0o644)),
        lambda root, files: os.mkdir(root / name),
        lambda root, files: os.rmdir(root / name),
        lambda root, files: os.unlink(root / name),
        lambda root, files: os.rename(root / name, root / other),
        lambda root, files: os.link(root / name, root / other, follow_symlinks=False),
        lambda root, files: os.symlink(other, root / name),
        lambda root, files: os.truncate(root / name, offset),
        lambda root, files: os.chmod(root / name, mode),
        lambda root, files: describe_node(os.lstat(root / name)),
        lambda root, files: sorted(os.listdir((root / name).parent)),
    ]
    file_operations = [
        lambda descriptor: os.pwrite(descriptor, data, offset),
        lambda descriptor: os.pread(descriptor, len(data), offset),
        lambda descriptor: os.pread(descriptor, 300_000, max(0, offset - 150_000)),
        lambda descriptor: os.ftruncate(descriptor, offset),
        lambda descriptor: os.posix_fallocate(descriptor, offset, len(data)),
        lambda descriptor: describe_node(os.fstat(descriptor)),
    ]
    choice, file_operation = generator.random(), generator.choices(file_operations, [6, 3, 3, 1, 1, 2])[0]
    if choice < 0.5:
        return generator.choices(path_operations, [4] + [1] * 10)[0]
    if choice < 0.53:
        return lambda root, files: len(files) and os.close(files.pop(index % len(files)))
    return lambda root, files: len(files) and file_operation(files[index % len(files)])


def apply_operation(operation, root, files):
    try:
        return operation(root, files)
    except OSError as error:
        return os.strerror(error.errno)


@pytest.mark.parametrize("seed", range(4))
def test_matches_local_file_system(mounts, tmp_path, seed):
    generator = random.Random(seed)
    local_files, mounted_files = [], []
    try:
        for step in range(1500):
            operation = choose_operation(generator)
            expected = apply_operation(operation, tmp_path, local_files)
            is_equal = apply_operation(operation, generator.choice(mounts), mounted_files) == expected
            assert (
                is_equal
            ), f"step {step}, line {operation.__code__.co_firstlineno}: expected {expected!r:.100}"
    finally:
        for descriptor in local_files + mounted_files:
            os.close(descriptor)
