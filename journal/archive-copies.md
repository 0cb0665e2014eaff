# Archive copies

**Problem.** A site moves petabytes in from another file system. `put -r` dropped owners, times, links and ACLs, and began again after each failure.

## One algorithm for both directions

Adding options to `put.cc` and `get.cc` would have written the comparison, the hard links and the attributes twice. `ArchiveCopier` is instead a template over
`LocalNode` and `RemoteNode`. All four commands share the data path, in `file_data.cc`.

## Which directory does a rerun update?

By `cp`'s rule, `put tree /copy` creates `/copy`, and the same command then creates `/copy/tree`. So it could never resume.

| Option | Objection |
| --- | --- |
| The destination is always the copy | `put data /scratch` would scatter files over `/scratch`, and change its mode and owner |
| rsync's trailing slash | The first run would differ from `put -r` |
| Guess from shared names or times | A wrong guess overwrites files |
| An attribute on a top directory that the command has created (kept) | It is visible on a local copy. The file system hides it from listings |

The directory appears by a rename with that attribute, so parts that start together agree.

## What counts as unchanged

Size and modification time, with these exceptions:

- A file with a writer, whose time changes only at its close.
- A set-id file whose owner or mode differs. Otherwise root's rerun would give those bits to a file that a user has planted.
- A file with more links than its source, or whose inode another source has claimed.
- A file with fewer links has its contents compared. The first version trusted it, and a test then replaced one file with a link to another of the same size and time.

Parts divide files by a hash of the relative path, and files with several names by size and time. Inode numbers would save a `stat`, but hosts that disagree
on them would silently skip files.

A large file resumes from its start. A partial file has no record of which chunks are complete, because chunks land in any order.
