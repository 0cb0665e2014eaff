# OTHER745: `get` left the access time of an empty file

- **Found by** a model tester. `purge --unused-for` would have removed the marker files of a tree that had just been copied.
- **Cause.** A read updates the access time, and `get` read nothing from a file without data.
- **Fix.** It makes one read of length 0. `--archive` still keeps access times, because its handles do.
- **Test.** `clients/get_keeps_access_time_of_empty_file`.
- **Cost.** At most one background request for each such file in a day.
