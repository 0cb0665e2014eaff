"""The 65,001st hard link fails with E2BIG ("Argument list too long") instead of EMLINK.

--control stops one link earlier.
"""
import errno
import sys
from concurrent.futures import ThreadPoolExecutor

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL

import fairfs

MAX_LINK_COUNT = 65_000


def main():
    with LocalCluster(disk_size="512MiB"):
        client = fairfs.Client(timeout_s=60)
        client.open("/file", "w").close()
        with ThreadPoolExecutor(128) as pool:
            list(
                pool.map(
                    lambda index: client.link("/file", f"/link{index}"),
                    range(MAX_LINK_COUNT - 1 - IS_CONTROL),
                )
            )
        try:
            client.link("/file", "/last")
            result = "success"
        except OSError as error:
            result = errno.errorcode[error.errno]
        client.close()
    expected = "success" if IS_CONTROL else "EMLINK"
    print(f"expected: {expected}\ngot: {result}")
    return 0 if result == expected else 1


if __name__ == "__main__":
    sys.exit(main())
