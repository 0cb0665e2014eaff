# OTHER36: `mount.fairfs` refused `relatime`, `nodiratime` and `lazytime`

- **Found by** a model tester: the mount failed with "invalid mount options".
- **Cause.** The helper passed these generic options of mount(8) to libfuse, which does not know them.
- **Fix.** It drops them and their negations, and `nouser`, `owner` and `group`. The servers keep the times, so the options have no effect.
- **Test.** `test_mount_helper_accepts_generic_options` in tests/integration/test_mount_point.py.
- **Cost.** None.
