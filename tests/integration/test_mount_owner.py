"""A descriptor whose file another mount has given to a new owner."""
import contextlib
import os

import pytest

from conftest import KnownBugError, check_result
from mount_support import mount_cluster

NEW_UID = 60001
KNOWN_BUG = pytest.mark.xfail(reason="WRONG86", raises=KnownBugError, strict=True)


@pytest.mark.parametrize("kind", ["reader", "appender", pytest.param("directory", marks=KNOWN_BUG)])
def test_new_owner_changes_mode_through_descriptor(cluster, tmp_path, kind):
    with contextlib.ExitStack() as stack:
        local, remote = (stack.enter_context(mount_cluster(cluster, tmp_path / name)) / kind for name in "ab")
        local.mkdir() if kind == "directory" else local.touch()
        descriptor = os.open(local, os.O_WRONLY | os.O_APPEND if kind == "appender" else os.O_RDONLY)
        stack.callback(os.close, descriptor)
        os.chown(remote, NEW_UID, -1)
        os.seteuid(NEW_UID)
        try:
            os.fchmod(descriptor, 0o700)
            is_permitted = True
        except PermissionError:
            is_permitted = False
        finally:
            os.seteuid(0)
        check_result(is_permitted, True, is_known_bug=kind == "directory")
        assert remote.stat().st_mode & 0o777 == 0o700
