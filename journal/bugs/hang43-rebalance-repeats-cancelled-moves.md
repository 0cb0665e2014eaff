# HANG43: `rebalance` repeated cancelled moves for ever

- **Found by** a model tester. A job filled the new disks while the command ran, and it started the same move 52 times in 60 s.
- **Cause.** The command plans with the sizes at its start. The controller cancels a move that no longer fits, and the command planned it again.
- **Fix.** It exits with an error instead of starting the move of one group to one disk a fourth time. A new run measures the sizes again.
- **Test.** `test_rebalance_repeats_cancelled_moves.py`.
- **Cost.** Three failures of a target disk during one move also end the command.
