# HANG11: signals crashed or hung Python programs

Found by a model tester.

**How it showed.** Two SIGINTs gave SIGSEGV. A SIGTERM handler that closed the file never returned. Ctrl-C did not end a
`cat` of several files.

**Cause.** The wait for a cancelled call could itself be interrupted, which freed a buffer in use. Calls were counted on
the main thread, below the handler. The pool's threads had no cancellation token.

**Fix.** The cancellation and the wait are one chain of foreign calls, between which CPython runs no handler. Counting,
and the whole pool, run on the worker thread with the call's token.

**Test.** tests/integration/test_python_signals.py.

**Cost.** None expected; not measured.

**Failed attempts.** None.
