# LOSS30: a page that the cleaner found damaged was never repaired

- **Found by** a model tester. `status` stayed healthy, and the crash of the other server then made the files unreadable.
- **Cause.** Only reads, writes and copies reported a lost page.
- **Fix.** The store lists its damaged objects, and the heartbeat reports them whoever found the damage.
- **Test.** The tester's `test_page_lost_by_cleaner_is_not_repaired.py`.
- **Cost.** None expected; not measured.
