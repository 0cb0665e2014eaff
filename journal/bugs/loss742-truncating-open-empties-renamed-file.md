# LOSS742: a truncating open emptied a file that had been renamed

- **Found by** a model tester, before any release had it. While an open of `/log` with `"w"` waited for write-behind data, another client renamed the file to `/log.1`. That lost its data, and no new `/log` appeared.
- **Cause.** A fix of [SHARE602](SHARE602-create-waits-for-other-files.md) looked the path up, waited for that file's buffered writes, and truncated it by id.
- **Fix.** The leader resolves the path when it truncates, and refuses any file but the one that the client has waited for.
- **Rejected.** A second lookup after the wait only shortens the race.
- **Test.** `clients/truncating_open_empties_renamed_file` and `TruncatingOpenFollowsARenameDuringItsWait`.
- **Cost.** Each such rename costs two more requests.
