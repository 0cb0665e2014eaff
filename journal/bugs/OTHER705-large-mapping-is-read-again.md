# OTHER705: a mapping over 1 GiB is read again in each pass

**Found by** a model tester, as a cost of WRONG604's fix. Not fixed.

| Load | Before | After |
| --- | --- | --- |
| Later pass over 1.25 GiB | 0.012 s | 2.2 to 2.7 s |
| Random loads in 1.25 GiB | 1.9 million/s | 8,800/s |
| Later pass over 18,000 small mappings | 0.01 s | 1 s |

**Cause.** A mount keeps only the pages that its agent can drop when the leases expire. Dropping 1 GiB took 0.26 to 0.39 s under load, and an expiry has 0.39 s.

**Why it stays.** A higher limit would bring back stale mappings. Evicting random ranges in place of successive ones would keep about 60% of 1.25 GiB for the next pass,
by calculation; it was not tried. Removing the cost needs a leader that waits longer for a holder with many pages.

**Test.** `mount/large_mapping_is_read_again` fails.
