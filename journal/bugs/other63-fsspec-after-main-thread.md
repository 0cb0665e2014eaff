# OTHER63: fsspec's `pipe` and `cat` of several files failed after the main thread had ended

- **Found by** a model tester, with a Zarr array that a background thread or an exit handler saves. The process still exited with 0.
- **Cause.** `ThreadPoolExecutor` refuses tasks once the interpreter's shutdown has begun.
- **Fix.** `map_concurrently` starts plain threads, and the calling thread works too, so it also completes if none can start.
- **Test.** The tester's `mount/fsspec_fails_after_main_thread_ends`.
- **Cost.** None known.
