# OTHER707: `put -r --archive` of a relative path failed below a private directory

Found by a model tester. An unreleased fix of LOSS612 caused it.

**Cause.** The source's marker came from `std::filesystem::canonical`, which must search every ancestor.

**Fix.** The kernel names the opened source, in `/proc/self/fd`.

**Test.** `clients/archive_put_fails_below_private_directory`.
