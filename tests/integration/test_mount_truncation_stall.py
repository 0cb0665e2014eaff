"""Two mounts that truncate one file while both have a dirty page of it."""
import subprocess

from mount_support import start_python

TRUNCATOR = """
    import mmap, time
    descriptor = os.open(sys.argv[1], os.O_RDWR)
    mapping = mmap.mmap(descriptor, 4096)
    longest_s, end_time, count = 0, time.monotonic() + 5, 0
    while time.monotonic() < end_time and longest_s < 1.5:
        count += 1
        start_time = time.monotonic()
        mapping[int(sys.argv[2])] = count % 256
        os.ftruncate(descriptor, 8192 + count % 2 * 4096)
        longest_s = max(longest_s, time.monotonic() - start_time)
    print(longest_s)
"""


def test_truncations_beside_dirty_pages_do_not_wait_for_a_lease_expiry(mounts):
    (mounts[0] / "file").write_bytes(bytes(8192))
    processes = [
        start_python(TRUNCATOR, mount / "file", index, stdout=subprocess.PIPE)
        for index, mount in enumerate(mounts)
    ]
    assert max(float(process.communicate(timeout=60)[0]) for process in processes) < 1.5
