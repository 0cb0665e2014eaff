"""One flipped bit in the database of one of three etcd members goes unnoticed, and later stops the file
system.

While the cluster is stopped, a bit of the key `head` is flipped in member 0. After the start, members 1 and 2
are restarted one at a time, each time from a healthy cluster, until member 0 leads etcd. --control flips no
bit.
"""
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, wait_until

RESTART_COUNT = 8
RECOVERY_TIMEOUT_S = 30


def flip_bit(path, pattern):
    """Flip one bit in each occurrence of `pattern`, as the database also holds older revisions."""
    contents = path.read_bytes()
    with open(path, "r+b") as file:
        file.write(contents.replace(pattern, bytes([pattern[0] ^ 1]) + pattern[1:]))


def is_serving(cluster, name):
    def make_directory():
        return cluster.run_command("mkdir", "-p", name, check=False, timeout_s=5).returncode == 0

    return wait_until(make_directory, RECOVERY_TIMEOUT_S)


def main():
    with LocalCluster() as cluster:
        leader_address = cluster.config["metadata"][cluster.find_leader()]["address"]
        cluster.run_cluster_command("down")
        if not IS_CONTROL:
            flip_bit(cluster.directory / "etcd-0/member/snap/db", leader_address.encode())
        cluster.run_cluster_command("restart", "--server", "all", "--no-wait")
        print("expected: the two intact members serve, and the damaged one is reported or replaced")
        for index in range(RESTART_COUNT + 1):
            time.sleep(2)
            if not is_serving(cluster, f"/probe{index}"):
                print(f"got: no service for {RECOVERY_TIMEOUT_S} s after {index} restarts of intact members")
                print(cluster.run_command("status", check=False).stdout.strip())
                return 1
            wait_until(lambda: cluster.get_status().get("health") == "healthy", 10)
            print(f"  after {index} restarts: {cluster.get_status().get('health')}")
            cluster.run_cluster_command("kill", "--etcd", 1 + index % 2)
            time.sleep(1.5)
            cluster.run_cluster_command("restart", "--etcd", 1 + index % 2, "--no-wait")
    print("got: the file system serves throughout")
    return 0


if __name__ == "__main__":
    sys.exit(main())
