# LOSS50: a refused io_uring append left part of its record

- **Found by** a model tester, in the unreleased fix of [LOSS42](loss42-ring-entry-of-another-write.md). A ring whose queue had wrapped around appended 200 KiB while another
  mount appended 4 KiB. The ring got `EIO`, and the file had the start of its record, the other record, zeros, and the end of its record.
- **Cause.** A write at the end of the file whose flags the mount cannot read was sent as one conditional write for each stripe unit, without the append lock. The other
  append could start after the first unit, or take only that unit. Registered files and untraceable callers had the same fault.
- **Fix.** Such a write follows the protocol of an append, but keeps its offset (`WriteUnderAppendLock`). It takes the lock, reserves its range and writes its head.
  If the head is refused, nothing has been written and the result is `EAGAIN`. The other units follow concurrently.
- **Tests.** `test_refused_ring_write_of_several_stripe_units_writes_nothing` and `WriteUnderAppendLockDoesNotSplitAnAppend`.
- **Cost.** Each such write adds the round trips of an append: the lock, a size query, the reservation and the head. That includes the sequential writes of an
  untraceable process without write-behind, except those within one 64 KiB block of a file that no other client writes. Not measured.
- **Limit.** A concurrent write with an explicit offset in the later units still gives `EIO` after a part has been written, as it does for any append.
