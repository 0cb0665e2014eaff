"""The site's users are in LDAP (Debian's slapd, nslcd and libnss-ldapd), and slapd is down for a few seconds.

A MUNGE user's process connects meanwhile. Expected: its requests wait or fail with a retryable error, and it
can read its group's file once slapd has returned. With --control slapd stays up.
$FAIRFS_LDAP_ROOT may name a directory into which `dpkg -x` has extracted the packages; the default is /.
"""
import os
import subprocess
import sys
import time
from pathlib import Path

from host_support import IS_CONTROL, create_cluster, enter_namespaces, get_outcome, start_as, wait_until

LDAP_ROOT = Path(os.environ.get("FAIRFS_LDAP_ROOT", "/"))
UID, PROJECT_GID = 61001, 62000
ENTRIES = f"""dn: dc=test
objectClass: domain
dc: test

dn: uid=alice,dc=test
objectClass: account
objectClass: posixAccount
uid: alice
cn: alice
uidNumber: {UID}
gidNumber: {UID}
homeDirectory: /nonexistent

dn: cn=climate,dc=test
objectClass: posixGroup
cn: climate
gidNumber: {PROJECT_GID}
memberUid: alice
"""


def is_user_known():
    return str(PROJECT_GID) in subprocess.run(["id", "-G", str(UID)], capture_output=True, text=True).stdout


def start_slapd(cluster):
    cluster.spawn(
        "slapd",
        [
            LDAP_ROOT / "usr/sbin/slapd",
            "-d",
            "0",
            "-h",
            "ldap://127.0.0.1/",
            "-f",
            cluster.directory / "slapd.conf",
        ],
    )


def start_ldap(cluster):
    directory = cluster.directory
    os.environ["LD_LIBRARY_PATH"] = f"{LDAP_ROOT}/usr/lib/x86_64-linux-gnu:{LDAP_ROOT}/lib/x86_64-linux-gnu"
    (directory / "ldap").mkdir()
    includes = "".join(
        f"include {LDAP_ROOT}/etc/ldap/schema/{name}.schema\n" for name in ("core", "cosine", "nis")
    )
    (directory / "slapd.conf").write_text(
        f'{includes}database ldif\nsuffix "dc=test"\ndirectory {directory}/ldap\n'
    )
    subprocess.run(
        [LDAP_ROOT / "usr/sbin/slapadd", "-f", directory / "slapd.conf"], input=ENTRIES, text=True, check=True
    )
    start_slapd(cluster)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)  # Private to this mount namespace.
    os.mkdir("/run/nslcd")
    (directory / "etc").mkdir()
    (directory / "etc/nslcd.conf").touch(0o600)
    (directory / "etc/nslcd.conf").write_text("uri ldap://127.0.0.1/\nbase dc=test\n")
    (directory / "etc/nsswitch.conf").write_text("passwd: files ldap\ngroup: files ldap\nhosts: files\n")
    subprocess.run(
        ["mount", "-t", "overlay", "overlay", "-o", f"lowerdir={directory}/etc:/etc", "/etc"], check=True
    )
    cluster.spawn("nslcd", [LDAP_ROOT / "usr/sbin/nslcd", "--nofork"])
    wait_until(is_user_known)


def main():
    enter_namespaces()
    with create_cluster(server_count=3) as cluster:
        cluster.start_munged()
        start_ldap(cluster)
        cluster.bootstrap()
        fairfs = cluster.import_fairfs()
        with fairfs.Client() as client:
            client.make_directory("/climate", 0o770)
            client.set_attributes("/climate", gid=PROJECT_GID)
            with client.open("/climate/input", "wb") as file:
                file.write(b"ok")

        def read_input(client):
            with client.open("/climate/input", "rb") as file:
                return file.read().decode()

        def run_new_process():
            return start_as(UID, lambda: read_input(fairfs.Client()), groups=[PROJECT_GID])()

        def run_long_process():
            client = fairfs.Client(timeout_s=60)
            outcomes = {"during the outage": get_outcome(read_input, client)}
            wait_until((cluster.directory / "ldap-is-up").exists, timeout_s=120)
            for delay_s in (0, 30):
                time.sleep(delay_s)
                outcomes[f"{delay_s} s after the outage"] = get_outcome(read_input, client)
            return outcomes

        print("a process before the outage:", run_new_process())
        if not IS_CONTROL:
            cluster.kill_process("slapd")
            wait_until(lambda: not is_user_known())
        wait_for_outcomes = start_as(UID, run_long_process, groups=[PROJECT_GID])
        time.sleep(2)
        if not IS_CONTROL:
            start_slapd(cluster)
        wait_until(is_user_known)
        (cluster.directory / "ldap-is-up").touch()
        print("a process that starts after the outage:", run_new_process())
        outcomes = wait_for_outcomes()
        print("expected for a process that starts during the outage: ok, or a retryable error and then ok")
        for name, outcome in outcomes.items():
            print(f"{name}: {outcome}")
        return 1 if any(outcome.startswith("EACCES") for outcome in outcomes.values()) else 0


if __name__ == "__main__":
    sys.exit(main())
