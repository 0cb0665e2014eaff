"""Write and verify files in a directory until /shared/stop-load exists. Any error ends the program."""
import random
import sys
import time
from pathlib import Path


def run_load(directory: Path) -> None:
    generator = random.Random(1)
    contents: dict[Path, bytes] = {}
    while not Path("/shared/stop-load").exists():
        path = directory / f"load-{generator.randrange(8)}"
        contents[path] = generator.randbytes(generator.randrange(4 << 20))
        path.write_bytes(contents[path])
        path = generator.choice(sorted(contents))
        assert path.read_bytes() == contents[path], path
        time.sleep(0.05)
    assert contents and all(path.read_bytes() == data for path, data in contents.items())


if __name__ == "__main__":
    run_load(Path(sys.argv[1]))
