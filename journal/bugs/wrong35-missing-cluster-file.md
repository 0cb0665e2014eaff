# WRONG35: a missing cluster file looked like a missing path

Found by a model tester.

**How it showed.** A dask worker without the cluster file read a Zarr 3 array as fill values.

**Cause.** The client connects within its first path operation, and raised the cluster file's `ENOENT` as
`FileNotFoundError`.

**Fix.** Such a failure raises `ConnectionError`, with the same errno.

**Test.** `test_missing_cluster_file_is_never_a_missing_path`. The original script needs Zarr 3.

**Cost.** None expected; not measured.

**Failed attempts.** None.
