# SEC605 (J44): a reader charges any amount of I/O to another user's job

- **Found by** a model tester. Repeating `fairfs migrate` on a readable file charged its writer's job 89 to 164 MiB/s.
- **Cause.** The worker charged every migration to the job that last opened the file for writing, also for a command.
- **Fix.** A command is charged to the job in its signed capability, which the leader has checked against the job's owner. Automatic migration is still charged to the writer.
- **Cost.** A command runs at its caller's weight and limit, and the automatic migration of its segments waits for it.
- **Tests.** `MigrationScenario.CommandIsChargedToItsCaller` fails without the fix.
  `RequestsAreChargedToTheWriterAndAtMostOneMebibyte` had required the bug, because it used a command. It now makes the same checks of an automatic migration.
