# C3: a read stalls in a few simulated runs with migration

**How it shows.** "An operation stalled in a healthy cluster", with the right bytes. At 1d056136, 1 of 4,800 seeds failed (3404, 8.3 s). At 7038f263, 1 of 1,200 did:
`fairfs_simulate --migration --first-seed 1656 --seed-count 1`, 10.5 s. Without migration, 4,000 seeds passed there.

**Cause.** Not traced. In the first, the reader's host had been killed and restarted, so it probably waits for the dead writer, as in OTHER361.

**State.** Open.
