# OTHER39: a file left its project although it still had a name inside

- **Found by** a model tester, in the unreleased fix of [OTHER32](other32-project-of-hard-link.md). The file exceeded the quota, and a link within the project gave `EXDEV`.
- **Cause.** `DropLink` examined only one of the remaining names.
- **Fix.** It examines all of them. A file with names in more than 1,024 directories keeps its project.
- **Test.** The tester's `permissions/unlink_removes_linked_file_from_project`.
- **Cost.** The removal reads those directories' inodes if the file has names on both sides of a project's boundary.
