# LOSS703: an empty `--job=` consumed `--dry-run`

- **Found by** a model tester. `purge --job=$JOB --dry-run` removed the files when the variable was empty.
- **Cause.** CLI11 gives an option without a value the next argument, whatever that is. `--job $JOB` had the same effect.
- **Fix.** Both forms are usage errors, for every option.
- **Test.** `test_empty_option_consumes_dry_run.py` and `test_option_without_value_does_not_consume_dry_run`.
- **Cost.** A value that looks like an option must be written as `--name=VALUE`.
