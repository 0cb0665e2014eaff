# OTHER29: setting a limit reset a system job's weight to 1

- **Found by** a model tester.
- **Cause.** New settings started from weight 1, not from the job's default.
- **Fix.** They start from `GetDefaultWeight`. Stored settings are unchanged.
- **Test.** `operator/limit_resets_weight_of_system_job` in tests/finds.
- **Cost.** None.
