# WRONG21: a paused mount's pages can be stale (open)

**Found by** a model reviewer, in the manual's own limits. The reviewer also found that the test waited for the agent after the other client's
write had been acknowledged, which hid a late agent.

**Cause.** A load from a mapped page runs no kernel code, so nothing can check a lease when a whole node resumes. While only the mount's main process
is paused, the agent must lock each dirty page with a thread of its own, within the 0.4 s by which the leader's wait exceeds the lease. At a load
average of 196 on 32 cores, 1,000 pages were locked in time in 6 of 6 runs, and 2,000 and 4,000 were not in one run each.

**Failed attempt: a limit on dirty pages.** With `max_bytes` of the mount's backing device at 1 MiB, a mapping of 8,000 stored pages was current in 5 of 5 pauses, against none of 5 without it.
But ten passes of stores over those pages took 10 and 14 s in place of 0.4 and 0.5 s, at a load average above 100, because each pass then writes every page back. It was not kept.

**Failed attempt: an earlier start.** The polls leave a margin of 0.4 s within the lease, so the agent began 0.35 s before its end. At a load average of about 300, a mapping of 1,000 dirty pages was
current in 1 of 3 pauses with and without that, and one of 8,000 in none of 3. It would also drop the pages of a mount that is merely slow.

**Not built.** The agent could accept write-backs while the main process is silent. It cannot read only those from the device, and pages whose write-back the main
process has already read would each still need a thread.

**Why that is not complete** (Linux 6.12.124). `invalidate_inode_pages2_range` unmaps the range once, but `filemap_fault` maps a cached page again with no request,
and `fuse_launder_folio` waits for one write-back for each dirty page. So the time grows with the dirty pages, while the leader's wait is fixed. An answer by the agent would also let
`munmap` return before the data is stored, and a kill of the paused process would then lose it.

**Tests.** `test_paused_mount_hides_every_dirty_page` now reads at once after the acknowledgement. It must pass with 20 pages, may fail with 1,000,
and is expected to fail if the agent is paused too. The earlier case, which shows that the agent does lock 1,000 pages, remains.
