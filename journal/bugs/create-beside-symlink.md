# `open(O_CREAT)` failed when another node created a symlink or FIFO of that name

- **Found by** a model tester. Racing opens gave `ELOOP` or `EINVAL`, although either order lets them succeed.
- **Cause.** The kernel had found no entry, and the mount passed on the leader's error for the new one.
- **Fix.** The mount replies `ESTALE` once, so the kernel repeats its lookup.
- **Test.** `test_open_succeeds_beside_creation_of_another_type`.
- **Cost.** A create that is invalid for another reason is sent twice.
