# Comparing with Ceph and GlusterFS

The figures are in [docs/performance.md](../docs/performance.md#against-other-file-systems).

## Method

All systems use the same block devices, so fairfs also goes through the loop driver and FUSE. To save time, four
clusters ran at once on 32 cores, each in its own namespaces: fairfs, GlusterFS, and two of Ceph. In two of the three
rounds the virtual CPUs waited over 40 s in all for the host's; the undisturbed round gave both systems their best checkpoint,
298 and 176 MiB/s. Ceph's settings come from an earlier study. Its checkpoint (167 MiB/s, read p99 28 ms) is better than
in that study (158, 51 ms), and its restart read is worse (87 against 115), so both ratios are published.

## Wrong guess

We expected fairfs to perform the same on a block device as on the model inside the server. Reads nearly do (717 against
764-788 MiB/s), but the checkpoint fell from about 405 to 287 MiB/s, 1.7 times Ceph's.
Part of the cause was the engine's lead time ([cpu-scheduling.md](cpu-scheduling.md)), and with a longer one the
systems, alternating on an idle machine, gave 402 and 186 MiB/s. Two other
candidates have not been measured, and both would also apply to real disks:

- `UringDevice` submits a flush only after the earlier writes have completed, so later writes overtake it or the disk idles.
- Log slices that are in flight together may reach the disk out of order, which costs seeks.

## Failures

- `peer_load` aborted on GlusterFS in all three rounds, although it had run once on a busy machine (37 MiB/s, read p99 30 ms).
  With retries added, one run printed `EIO` from `glfs_pwrite` 92 times, and no run finished within its time limit.
- Ceph on unthrottled disks did not finish within the 53 s that it shared with fairfs's run.
- Ending `compare.py` by a signal can leave its disk files in `/dev/shm`.
