# HANG56: `remount` stalled for 10 s and failed beside another node's `chmod`

- **Found by** a model tester.
- **Cause.** The restart waited for the agent's setattr, which the closed gate held back.
- **Fix.** While that call runs, the gate admits its held requests. Admitting only the setattr is not enough, because any of them may have the inode's lock.
- **Test.** `mount/remount_stalls_after_chmod` in tests/finds.
- **Cost.** Continuous changes of modes can delay a `remount`.
