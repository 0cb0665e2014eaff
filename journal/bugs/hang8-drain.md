# HANG8: a drain never ended, filled a disk or made writes fail

- **Found by** a model tester. It showed with many disks drained at once, with two racks, and with layouts that name the server. A second tester added
  the drain of a move's target.
- **Cause.** A group with four members got no further one, even if those could not stay. The command counted free space in the other copy's rack, and
  the leader used a target that did not fit. Placement refused a layout with one server left. Nothing cancelled a move.
- **Fix.** The controller removes a member that cannot stay, cancels a move whose target is gone, and starts no drain's copy that does not fit. The
  command assigns each group to a disk before it starts. A layout whose servers were drained uses all servers.
- **Tests.** `MembershipControllerTest.DrainFinishesAlthoughItsReplacementsAreDrainedToo`, `DrainWaitsForADiskWithSpace`,
  `DrainOfTheTargetCancelsAMove`; `PlacementTest.LayoutWhoseServersAreDrainedUsesOthers`; the tester's
  `test_drain_fills_the_only_remaining_disk_of_a_rack.py`.
- **Cost.** The command first lists the objects of the drained groups.

A model tester found a regression: the command's space check waited 25 s for each group whose primary had just frozen. It now makes one attempt, then
fetches the map again, and skips a primary that is down. Test: `test_drain_check_waits_for_failed_server.py`.

A group that could not be listed counted as empty. The command now also asks the other full copy, and refuses the drain after 15 s. Test:
`test_drain_is_refused_if_a_group_cannot_be_listed`.

A model tester saw a drain of fragmented data crawl beside a heavy reader, with far more `system.repair` reads than copied bytes. A fetch that timed out was queued again behind its
own first attempt, and after 150 s the whole pass started again. A repetition now gets the result of the running attempt, and a backfill does not give up. Test:
`RepairTest.RepeatedFetchGetsTheResultOfTheRunningOne`. The drain is still slow beside a reader of weight 100. On a loaded machine it moved 5, 23 and 33 of 36 groups in 190 s,
and 8, 21 and 6 without the change, which is too noisy to show a gain.
