# SEC5: one user's request deposed every leader

Found by a model tester.

**How it showed.** One `mv` through 39 deep symlinks caused 4 to 14 elections. The exit of a process with 1,024 unlinked
files, each with 8 MiB of attributes, caused an election every 22 s for good.

**Cause.** Path resolution walked all ancestors again for each symlink, and had no bound on its components. A release or
a purge read every attribute of hundreds of files in one step.

**Fix.** A path and its symlinks may have 4,096 components in all, and the ancestors are walked once. A scan or a
release stops after the file with which it has read 8 MiB, and goes on in the next step.

**Test.** `RequestBoundsTest`. The first script passes. The second needs over five minutes and 8 GiB of attributes, so
the tests replace it.

**Cost.** A longer path gives `ENAMETOOLONG`.

**Failed attempts.** None.
