# The baseline

The tag `baseline` is commit 9f3f93ab4952cd6ed4927f40b0431b8216232cb0. Later versions are measured against it.

The figures are those of 6ce8894. The commits between the two change only formatting, documents, tests, a destructor
and the check for a nearly full disk.

| Measurement | Result | Needed for the baseline |
| --- | --- | --- |
| `main-job.toml`, checkpoint | 2,920, 2,832 and 2,873 MiB/s, with no failed request | 2,000 |
| `main-job.toml`, analysis p99 | 18.5, 24.2 and 23.1 ms | 30 |
| `checkpoint-alone.toml` against arrival order in place | 3,533 against 376 MiB/s, 9.4 times | 7 |
| Weights 1:2:4 | Checked by `tests/integration/test_fairness.py` | 80% of each share |

## Against the first version that ran end to end

`main-job.toml`, alternating, on an idle 32-core virtual machine.

| Commit | Checkpoint, MiB/s | Analysis p99, ms | Stations p99, ms | Slowest request, s |
| --- | --- | --- | --- | --- |
| a9521e1 | 2,674, 2,488, 2,463 | 17, 37, 34 | 222, 114, 138 | 19.8, 11.0, 13.5 |
| 6ce8894 | 2,920, 2,832, 2,873 | 19, 24, 23 | 16, 21, 18 | 1.4, 1.4, 1.4 |

The earlier commit missed the 30 ms in two runs of three, so it is not the baseline.

## The cleaner and `weights.toml`

Runs of 16 s gave a worst share of 0.93, and the full 30 s gives 0.63. The servers' counters show why: `system.clean` starts
after 20 s and reaches 97 MiB/s, with 47 more for index pages, and the heavy jobs fall from 90 to under 40 MiB/s while the light
ones keep their rate. Larger benchmark disks would only hide this, so they were left as they are.
