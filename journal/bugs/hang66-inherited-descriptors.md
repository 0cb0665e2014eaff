# HANG66: a background mount kept its caller's descriptors

- **Found by** a model tester. After `flock LOCK fairfs mount DIRECTORY`, the next `flock` waited until the unmount. With standard output and error closed, `fairfs mount` never returned.
- **Cause.** The mount closed no inherited descriptor. In the second case its readiness pipe got descriptors 1 and 2, which it then replaced with `/dev/null`.
- **Fix.** A mount first opens `/dev/null` for each closed standard stream. In the background, it closes the other inherited descriptors once it is ready.
- **Test.** The tester's `test_mount_keeps_inherited_descriptors.py`, which CI runs.
- **Cost.** A mount whose cluster file is `/dev/fd/N` refuses a `remount`, which reads that file again.
