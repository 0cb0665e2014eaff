# LOSS50: a refused io_uring append left part of its record

- **Found by** a model tester, in the unreleased fix of [LOSS42](loss42-ring-entry-of-another-write.md). A ring whose queue had wrapped around appended 200 KiB while another
  mount appended 4 KiB. The ring got `EIO`, and the file had the start of its record, the other record, zeros, and the end of its record.
- **Cause.** A write at the end of the file whose flags the mount cannot read was sent as one conditional write for each stripe unit, without the append lock. The other
  append could start after the first unit, or take only that unit. Registered files and untraceable callers had the same fault.
- **Failed attempt, undone.** Such a write followed the protocol of an append, but kept its offset. A second tester showed that this was worse. Ordinary writes at the end of a file were
  no longer atomic in a stripe unit, because an append's head has at most 64 KiB. They also waited for a metadata outage, or for 20 s behind a dead writer's append lock.
  The `manual` scripts of this bug in `tests/finds/bugs.txt` show those cases.
- **Also without an append.** A third tester showed that a write with an explicit offset at that end fails in the same way (`test_positional_ring_write_gives_eio.py`).
- **Why LOSS42's fix stays.** That bug overwrote acknowledged appends. This one fails the call, and loses no acknowledged byte.
- **Fix.** `PossibleAppendCall` in `locking.cc` takes the append lock, checks that the range is empty, writes the first real stripe unit conditionally, and then the others.
  So a refusal precedes every write. While the lock is held, a later unit replaces a concurrent positional write, unless the queues suggest an append. The wait for the lock ends after 1 s,
  with the same exception. Also, an entry with the request's range and data now proves an overwrite in a wrapped queue, or for a registered file, so most positional writes avoid all this.
- **Not a read.** The check has its own transfer, because a read of a hole waits for the writes in flight, which include this one.
- **Tests.** `test_ring_write_with_unknown_flags_writes_all_or_nothing` and `test_ring_write_of_several_stripe_units_overwrites_append_to_registered_file` failed before.
  `test_refused_ring_write_of_several_stripe_units_writes_nothing` asserts the refusal. The `LockingTest`s
  named `PossibleAppend` cover the lock. Three mounts with untraceable appenders stored 225 of 225 records; before, each run had a torn one among its first 14.
- **Cost.** Two metadata changes and one more round trip for such a write of several units, and the metadata changes for any such write of a shared file. For an untraceable sequential writer
  on a heavily loaded machine, 1 MiB took 11 ms in place of 9, and 4 MiB 42 ms in place of 16 (one run). If its node dies, appenders wait for its session.
- **Second fix.** The append lock is now [a lease of 2 s](../appends.md), so the write waits for it as long as a leader answers, and it reserves its range. After a pause or an expiry it completes.
  If its node dies, the file grows to the write's end, as it would if the last piece alone had landed. Tests: `PossibleAppendThatLosesItsLockOrSessionIsCompleted` and the two that follow it.
- **Third fix.** A node that was cut off from a working leader also continued without the lock, so one fault sufficed. A write of several units now does so only if the storage servers confirm that
  the cluster has no leader, and otherwise waits. `PossibleAppendWaitsForALeaderThatOtherClientsReach` failed before. The first such write of an outage waits about 1 s longer.
- **Open, as a clear error.** A write that starts while the cluster has no leader continues without the lock. If it stalls until a leader returns and another node appends, it overwrites nothing but fails with `EIO` after its first stripe unit
  (`KnownIssuePossibleAppendWithoutALeaderIsTorn`). The mount cannot tell it from a positional write, which must not wait for a leader. Its stripe units are on different servers, and only the leader could
  keep an append from starting between them. Writing the last unit first would stop that, but leave a fragment whenever the first is refused.
