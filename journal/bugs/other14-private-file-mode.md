# OTHER14: a private file became readable

Found by a model tester.

**How it showed.** fsspec's `mv` into a directory, and `put /dev/stdin` over a file, turned mode 0600 into 0644.

**Cause.** Both created a new file with a fixed mode.

**Fix.** `mv` renames. A stream keeps the mode of the file that it replaces, and otherwise obeys the umask.

**Test.** `permissions/private_file_becomes_readable` in tests/finds.

**Cost.** None expected; not measured.

**Failed attempts.** None.
