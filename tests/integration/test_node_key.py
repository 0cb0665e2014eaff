"""A host that has only the node key can mount, but not administer or serve."""
import os
import shutil

import pytest
from conftest import run_fairfs
from mount_support import open_as

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="acting for other users needs root")


@pytest.fixture
def node_config(cluster, tmp_path):
    cluster.run("key", "derive")
    for name in ("cluster.toml", "cluster.key.pub", "cluster.key.node"):
        shutil.copy2(cluster.directory / name, tmp_path)
    return tmp_path / "cluster.toml"


def test_mount_serves_every_user(cluster, node_config, tmp_path):
    environment = {**cluster.environment, "FAIRFS_CONFIG": str(node_config)}
    mount = cluster.mount(tmp_path / "mount", env=environment)
    try:
        data = os.urandom(3 << 20)
        (mount / "file").write_bytes(data)
        os.chown(mount / "file", 1000, 1000)
        with open_as(1000, mount / "file") as file:
            file.write(b"new")
        with pytest.raises(PermissionError):
            open_as(1001, mount / "file")
    finally:
        cluster.run("umount", "--force", mount)
    assert cluster.read_file("/file") == b"new" + data[3:]


@pytest.mark.parametrize(
    "arguments",
    [
        ["job", "set", "mine", "--weight", "100"],
        ["quota", "set", "1000", "--files", "1"],
        ["disk", "drain", "0"],
        ["maintenance", "start", "--server", "0"],
        ["client", "list"],
        ["daemon", "storage", "--index", "0"],
    ],
    ids=lambda arguments: arguments[0],
)
def test_administration_is_refused(node_config, arguments):
    result = run_fairfs("--config", node_config, *arguments, check=False)
    assert result.returncode == 1 and "key" in result.stderr


def test_node_key_does_not_pass_as_the_cluster_key(node_config, tmp_path):
    (tmp_path / "cluster.key.node").rename(tmp_path / "cluster.key")
    result = run_fairfs("--config", node_config, "ls", check=False)
    assert result.returncode == 1 and "does not match" in result.stderr


def test_wrong_node_key_is_refused(node_config, tmp_path):
    (tmp_path / "cluster.key.node").write_text("00" * 32)
    result = run_fairfs("--config", node_config, "ls", check=False)
    assert result.returncode == 1 and "node key is wrong" in result.stderr


def test_new_key_does_not_replace_the_node_key(node_config, tmp_path):
    expected = (tmp_path / "cluster.key.node").read_text()
    assert run_fairfs("--config", node_config, "key", "generate", check=False).returncode == 1
    assert (tmp_path / "cluster.key.node").read_text() == expected
