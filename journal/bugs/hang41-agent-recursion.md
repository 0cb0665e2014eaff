# HANG41: the agent's lookups started each other without end

- **Found by** a model tester. A container kept a bind mount of a subdirectory after the host's `umount`, and another node renamed that directory. The agent started
  threads without end, and the other node's writes took seconds.
- **Cause.** A regression of [WRONG27](wrong27-stacked-or-moved-mount.md): the agent reaches an unmounted mount through `..` of a process's directory. That sends a `getattr`, which found the
  directory moved, and asked the agent to look it up.
- **Fix.** A `getattr` of the agent starts no relocation, and its reply has no timeout unless the location is verified. The agent also no longer takes the root of a
  bind mount for the file system's.
- **Test.** `test_parent_follows_move_in_unmounted_working_directory`.
- **Cost.** None.
