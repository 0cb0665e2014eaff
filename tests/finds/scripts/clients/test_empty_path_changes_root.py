#!/usr/bin/python3
"""The library's calls get an empty path, as from an unset variable. The control uses a missing name."""
import contextlib

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_comparison

import fairfs

PATH = "missing" if IS_CONTROL else ""


def describe_root(client):
    attributes = client.stat("/")
    return oct(attributes.mode), attributes.uid, client.get_layout("/")


with LocalCluster(disk_size="256MiB") as cluster:
    client = cluster.connect_client()
    expected = describe_root(client)
    calls = {
        "set_layout": lambda: client.set_layout(PATH, fairfs.Layout(65536, 1)),
        "set_attributes": lambda: client.set_attributes(PATH, permissions=0o700, uid=1234),
        "copy_permissions": lambda: client.copy_permissions("/", PATH),
        "stat": lambda: client.stat(PATH),
        "list_directory": lambda: client.list_directory(PATH),
        "get_layout": lambda: client.get_layout(PATH),
    }
    accepted_names = []
    for name, call in calls.items():
        with contextlib.suppress(FileNotFoundError):
            call()
            accepted_names.append(name)
    actual = describe_root(client)
    exit_with_comparison(
        f"an unchanged root: {expected}, and no accepted call",
        f"{actual}, {accepted_names}",
        actual != expected or bool(accepted_names),
    )
