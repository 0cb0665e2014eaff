# LOSS93: fsspec's `rm("DIRECTORY/*/")` removed regular files

- **Found by** a model tester.
- **Cause.** fsspec's `_strip_protocol` drops a trailing slash before anything looks at the path. So `glob`, `mv`, `copy`, `get` and `put` ignored it too, and `rm("file/")` or `open("file/", "wb")` destroyed a file.
- **Fix.** A pattern with a trailing slash matches only directories, and a file's name with one gives `NotADirectoryError`. A shell also matches symlinks to directories; they are left out, because `ls` gives them the type `link` and removing too little is the safe error.
- **Test.** `tests/integration/test_destructive_paths.py`.
- **Missed at first,** and found by the next tester: fsspec's `put` strips the slash of its destination, so `put(FILE, "/results/")` replaced the file `/results`.
