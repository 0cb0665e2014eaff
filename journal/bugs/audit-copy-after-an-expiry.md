# The audit's session expiry failed only sometimes

- **Found by** CI: `copy_file_range` gave `ESTALE` in `test_promises_hold_during_faults[expiry]`.
- **Cause.** That read path unlinked its temporary copy before it used it. If the pause began between the two, the expiry deleted the file, and `ESTALE` was the promised result.
  The workload `names` had the same race, when another client removed a file between its creation and its `fstat`.
- **Fix.** The copy keeps its name until it is closed. For `names`, the checker accepts that `ESTALE` only if the file has lost its name and the call has waited for 15 s in a fault that expires its session
  (`test_stale_create_needs_a_removal_and_an_expiry`).
