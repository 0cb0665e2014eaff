"""While a truncate by path waits for a lease holder, one client's stat gives the new size, and a later stat
on the truncating mount gives the old one, with the new st_blocks. The file is not open on that mount.

The holder is cut off from the storage servers. With --control the truncating mount has the file open.
"""
import os
import threading
import time

from harness import library_client
from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces
from harness.script import IS_CONTROL, exit_with_comparison

OLD_SIZE, NEW_SIZE = 1000, 20_000

enter_private_namespaces()
with NamespaceCluster(storage_count=2, client_count=2) as cluster:
    path, holder_path = (cluster.start_mount(name) / "file" for name in ("c0", "c1"))
    client = library_client.Client(cluster.config_path)
    path.write_bytes(bytes(OLD_SIZE))
    writer = client.open_file("/file", library_client.WRITE)  # The holder then asks the disks for the size.
    descriptors = [os.open(holder_path, os.O_RDONLY)] + ([os.open(path, os.O_RDONLY)] if IS_CONTROL else [])
    os.lseek(descriptors[0], 0, os.SEEK_END)
    cluster.cut_links(["c1"], cluster.storage_nodes)
    thread = threading.Thread(target=os.truncate, args=[path, NEW_SIZE])
    thread.start()
    later_results = []
    while thread.is_alive():
        if client.get_attributes("/file").size == NEW_SIZE:
            status = os.stat(path)
            later_results.append((status.st_size, status.st_blocks))
        time.sleep(0.001)
    cluster.restore_links()
    for descriptor in descriptors:
        os.close(descriptor)
exit_with_comparison(
    f"st_size {NEW_SIZE} after another client has seen it",
    f"(st_size, st_blocks) {set(later_results)} in {len(later_results)} calls",
    any(size != NEW_SIZE for size, _ in later_results),
)
