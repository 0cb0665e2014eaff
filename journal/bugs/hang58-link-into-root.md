# HANG58: a link into the mount's root deadlocked with the agent's first lookup

- **Found by** a model tester: `link` into a new mount's root and an `open` of that file both blocked until the unmount.
- **Cause.** `link` checks the file's permissions under the lock of the new parent. That getattr waited for a size probe.
  The probe's lookup of the probe directory needs the root's lock unless the dentry is cached, so the first probe could deadlock,
  and so could the first one after the kernel had evicted the dentry.
- **Fix.** The agent looks the probe directory up before the mount is ready, and root's agent keeps a descriptor of it. In a user's own mount
  a descriptor would prevent the unmount. So a getattr that has waited for 100 ms, and whose caller is in `link` or `linkat`, is also answered at once, as a lookup is.
- **Other calls under a directory's lock.** Create, lookup, unlink and rename do not wait for a size probe, and the wait for the agent's change of permissions ends after 1 s.
- **Unreadable system calls.** A link from io_uring or an untraceable process still waited. A getattr of such a caller that directly follows the lookups of its file and of a missing name
  is now answered after 5 s. The reply has the real size, and the kernel discards it. The untraceable case of `test_link_does_not_wait_for_agent` failed before.
- **Tests.** `test_link_into_root_overlaps_first_size_probe` and `test_agent_pins_probe_directory_across_remount` in tests/integration/test_mount_point.py;
  `test_link_does_not_wait_for_agent` in tests/integration/test_own_mount.py.
- **Cost.** One lookup at the start of a mount, and one timer for each getattr that waits for the kernel's size.
