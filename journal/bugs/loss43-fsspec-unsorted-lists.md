# LOSS43: fsspec's `copy`, `get` and `put` swapped the contents of listed files

- **Found by** a model tester. `copy(["step9", "step10"], [a, b])` put `step10` into `a`.
- **Cause.** fsspec 2022.11 sorts the sources, but not the destinations.
- **Fix.** These methods pair two lists in the given order, and refuse lists that do not match.
  A second tester found that `mv` sorted a tuple of sources, which it now treats as a list.
- **Tests.** `test_fsspec_transfers_pair_unsorted_lists` and `test_fsspec_mv_pairs_unsorted_tuple`.
- **Cost.** None. No attempt failed.
