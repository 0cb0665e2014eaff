# LOSS50: a refused io_uring append left part of its record (open)

- **Found by** a model tester, in the unreleased fix of [LOSS42](loss42-ring-entry-of-another-write.md). A ring whose queue had wrapped around appended 200 KiB while another
  mount appended 4 KiB. The ring got `EIO`, and the file had the start of its record, the other record, zeros, and the end of its record.
- **Cause.** A write at the end of the file whose flags the mount cannot read was sent as one conditional write for each stripe unit, without the append lock. The other
  append could start after the first unit, or take only that unit. Registered files and untraceable callers had the same fault.
- **Failed attempt, undone.** Such a write followed the protocol of an append, but kept its offset. A second tester showed that this was worse. Ordinary writes at the end of a file were
  no longer atomic in a stripe unit, because an append's head has at most 64 KiB. They also waited for a metadata outage, or for 20 s behind a dead writer's append lock.
  The `manual` scripts of this bug in `tests/finds/bugs.txt` show those cases.
- **Also without an append.** A third tester showed that a write with an explicit offset at that end fails in the same way (`test_positional_ring_write_gives_eio.py`).
- **Why LOSS42's fix stays.** That bug overwrote acknowledged appends. This one fails the call, and loses no acknowledged byte.
- **Tests.** `test_refused_ring_write_of_several_stripe_units_writes_nothing` and the tester's script, which are expected to fail.
