"""Clusters of real processes for tests. docs/testing.md has an example.

cluster             Cluster, the base of all others: commands, status, mounts, and kill, pause and wipe
local_cluster       LocalCluster, which `fairfs cluster up` creates, and SharedCluster for several uids
configured_cluster  ConfiguredCluster, whose cluster file a test edits, as an operator does
namespace_cluster   NamespaceCluster, with a network namespace for each node, and partitions
dns                 HostNameCluster, with private DNS servers
disks, fault_disk   Damage, power losses and old images of disks; I/O errors and hangs
library_client      The C library through ctypes, with its error codes
workloads           `fairfs bench run`, and the evaluation of its trace
script              The options and verdicts of the scripts in tests/finds
build, namespaces, ordering, processes, users, waiting
"""
