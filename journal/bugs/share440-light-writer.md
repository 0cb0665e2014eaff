# SHARE440: a light writer gets little of the idle disks (open)

**Found by** `fairness_sweep`, seeds 940245 (flash) and 940240 (reference). A wide writer of weight 1 to 3.5, beside jobs of weight 500 or more, gets 0.04 and 0.17 of its max-min share. Its writes take up to 12 s,
while two of its disks are busy for only 53% to 87% of the time. Commit dcd51d5f gives 0.05 and 0.15. Each job has 80% of its weighted share; the rest of its max-min share is that idle time.

**Cause.** Not traced. Probably placement leaves part of the file on the contended disks, where the requests gather.

**Test.** `OpenBugTest.Share440*`, which is expected to fail.
