"""A NamespaceCluster that ordinary users can reach."""
from harness.namespace_cluster import NamespaceCluster


class SharedNamespaceCluster(NamespaceCluster):
    def _set_up(self) -> None:
        self.share_build()
        self.local_directory = self.directory / "local"
        self.local_directory.mkdir()
        self.munge_name = "munge"
        self.start_munged()
        super()._set_up()
