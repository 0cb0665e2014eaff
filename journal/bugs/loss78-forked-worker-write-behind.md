# LOSS78: forked Python workers lost their write-behind data

- **Found by** a model tester. Four `multiprocessing` workers wrote through an inherited `File` and exited with 0. The parent's `sync` and `close` succeeded, and the file was empty.
- **Cause.** Each worker reopened the file with a buffer of its own, and `os._exit` closes nothing.
- **Fix.** A file that is reopened after a `fork` or unpickling has no write-behind.
- **Test.** `test_write_of_forked_worker_is_stored_although_it_closes_nothing`, and `mount/forked_worker_loses_write_behind_data`.
- **Cost.** Each write of such a worker waits for its acknowledgement.
