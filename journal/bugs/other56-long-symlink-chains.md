# OTHER56: a path within the limits on symlinks gives `ENAMETOOLONG` (open)

- **Found by** a model reviewer, in the manual. The leader refuses a chain of 40 symlinks with 111 components each, although 40 symlinks of 4,095 bytes are promised.
- **Cause.** A path and its symlinks may have 4,096 components. On a mount the kernel resolves the path, so the bound does not apply.
- **Why it stays.** Without the bound, one request [deposed every leader](sec5-unbounded-requests.md), and a resolution in several steps would not be atomic. No fix was tried.
- **Test.** `KnownIssuePathWithFortyLongSymlinksIsRefused`.
