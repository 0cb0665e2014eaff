# WRONG68: an append with unknown flags lands at the old end after a truncation (open)

- **Found by** a model tester. An io_uring `RWF_APPEND` raced with another node's truncation to 0, and followed 60 KiB of zeros in 182 of 200 rounds.
- **Cause.** The mount cannot tell such an append from a write at that offset, and refuses it only if the range has data. Untraceable callers always had this.
  A queue that has wrapped around has it since the fix of [LOSS42](loss42-ring-entry-of-another-write.md), which is the worse bug.
- **Fix.** None was tried. The write would have to fail if the file has been truncated since the kernel took its size.
- **Test.** `test_ring_append_undoes_truncation.py`, which is expected to fail.
