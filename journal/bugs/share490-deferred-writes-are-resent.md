# SHARE490: many clients resend deferred writes with their data (open)

- **Found by** a tester of [growing windows](../client-window.md); the [review](../review.md#the-last-fixes-at-commit-be60a179) has the runs. 96 clients with 8 MiB each in flight to four disks got 76% of their share alone, and 38% beside two light jobs.
  On an overloaded machine they got under 7%, and light jobs waited for tens of seconds. The code before those windows does the same without faults. With faults, one run of the new code had 494 timeouts against none.
- **Likely cause.** A disk defers a write after its data has arrived, and the client sends it again within 150 ms. Each write travels about 40 times.
- **Not tried.** A retry without the data that only asks for admission, or a delay that grows with the job's backlog.
- **Test.** `fairness/deferred_writes_are_resent_with_their_data` counts the retries, which do not need idle cores as the share does.
