# WRONG5: clients inferred wrongly that there was no leader

**Found by** two model testers. While the leader was cut off from the storage servers, writes skipped their notices and mappings were stale. A mount that was
paused before an outage served pages of a file that had got a writer.

**Cause.** Clients took the silence of up to three storage servers as proof that no lease was being renewed, but the leader knew nothing of that. The mount
took "no other writer when my lease ended" for "no other writer when the outage began".

**Fix.** Both sides now use a majority.

- A client needs the silence of more than half of the storage servers, and counts an outage only from its own last reply from a leader.
- Heartbeats say when their server last heard a leader. If most have not for 1.2 s, the leader ends the contents leases of files that another client writes, grants no such lease,
  and expires no session.
- A mount reads pages without a lease only if the outage began before its leases ended.

**Tests.** `WriteSkipsNoNoticeWhileOnlyTheStorageServersLackTheLeader`, `OutageAfterAnExpiryDoesNotExtendTheLeases` and `LeaderThatNoStorageServerHearsKeepsSessions`.

**Cost.** Without a leader, writes wait if half of the storage servers are unreachable too, and a client asks seven servers in place of three. While more than half are
down, the locks of dead clients stay, and page reads of files with another writer wait. Heartbeats have a new field.

**Regressions**, found by a model tester.

- After one rack with most of the servers failed, a dead client's lock never ended and page reads hung. The leader cannot tell dead servers from cut-off ones, so both
  sides now also require the silent servers to be in two failure domains, if there are two. The cost above then takes two failed domains, and a client asks up to nine
  servers. Tests: `SessionExpiresWhileTheRackIsDown`, and `ClientThatIsCutOffWithTheRackDoesNotRelyOnItsLock` for the client's side.
- Without a leader, the restart of one storage server stopped I/O on all others, because it counted the outage from its own start. A server that has never heard a leader
  now abstains, like a dead one. Test: `RestartedStorageServerDoesNotHideAnOutage`.

**Remainders**, with a writer that is cut off from all metadata servers while a reader is not.

- Above nine storage servers a client accepted five silent ones. That is fixed as [LOSS34](loss34-minority-of-witnesses.md).
- A reader that was cut off from the leader in the 1.7 s after most storage servers were did not hear that its leases had ended, and they outlasted the writer's wait.
  The leases of a holder that shares a file with a writer now end at most 2.58 s after most storage servers last heard the leader, and a holder whose leases end after the writer's
  wait gets no such file. Test: `WriteSkipsNoNoticeOfAReaderThatIsPartitionedLater`. Such a holder's leases expire sooner if the leader stalls; not measured.
- A writer whose write lease was in force when the storage servers fell silent relied on it throughout the outage. If that lease ended soon afterwards, the leader granted a
  contents lease before it noticed its own isolation. A writer now relies on its lease only if that lasted 1.3 s into the outage, and an isolated leader fails the requests
  that waited for an expired writer. Test: `WriteSkipsNoNoticeOfANewReader`, which failed for 6 of its 18 delays. A writer with an older lease waits for up to 3 s at the
  start of an outage.
