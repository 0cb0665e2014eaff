"""A namespace cluster whose files are on a private tmpfs."""
import subprocess

from namespace_cluster import Cluster


class TmpfsCluster(Cluster):
    def _write_config(self):
        subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=755", "none", self.directory], check=True)
        super()._write_config()

    def __exit__(self, *exception):
        super().__exit__(*exception)
        subprocess.run(["umount", "--lazy", self.directory])
        self.directory.rmdir()
