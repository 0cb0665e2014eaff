# OTHER33: storage servers forgot their learned metadata addresses at a restore

- **Found by** a model tester. After all three addresses had changed, `metadata attach` failed until the storage servers were restarted.
- **Cause.** A storage server starts again within its process after a restore, and took the addresses from the cluster file that it had read first.
- **Fix.** It keeps the addresses that it knows.
- **Test.** `operator/running_storage_forgets_addresses_at_restore` in tests/finds.
- **Cost.** None.
