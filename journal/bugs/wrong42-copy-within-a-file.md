# WRONG42: copy_file_range within one file passed the end of its source

Found by a model tester.

**How it showed.** While another node had eight writers, a copy of the last 100 bytes to a later offset returned 4,000.

**Cause.** The kernel's size was unbounded, so it did not shorten the copy, and the mount's loop read on into the hole
that its own write had made.

**Fix.** A copy within one file ends after one read and one write.

A model tester then showed the same with two descriptors, where the mount left the copy to the kernel's loop. The mount now serves
that case too. Where it cannot, and the range passes the end, it makes the size exact and answers `EINTR` (`EIO` if that fails), so
the kernel shortens the repeated call.

**Test.** `test_copy_within_a_file_ends_at_the_end_of_its_source`, `test_copy_between_descriptors_of_a_file_ends_at_the_end_of_its_source`.

**Cost.** Such a copy returns a short count after 32 MiB.

The mount also serves the copy beside descriptors that cannot make a page dirty (the `EINTR` case of `test_first_copy_within_a_file_accepts_length_past_the_end`).

In the remaining cases the kernel now copies, and the mount ends that thread's writes where the source had ended (`CopyLimit`), so the call returns the right count.
`test_copy_within_a_file_beside_a_mappable_descriptor_ends_at_the_end_of_its_source` failed before.

**Still open.** That `EINTR` for an untraceable caller, whose later `write` the mount could not tell from the copy's. Also `EINVAL` if the ranges overlap at the full length, an expected failure of that test. `generic_copy_file_checks` in fs/read_write.c checks this against the kernel's size before any request,
so only an exact size at all times could fix it, which a mount without the lease cannot know.

**Failed attempts.** The first fix covered only a single descriptor.
