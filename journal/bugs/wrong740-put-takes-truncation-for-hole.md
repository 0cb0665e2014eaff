# WRONG740: `put` stored zeros for a file that was being rewritten

- **Found by** a model tester. `put -r` of a tree in which a program rewrote a file stored zeros that the file never had.
- **Cause.** `SEEK_DATA` gives `ENXIO` both in a final hole and past the end. `ListLocalDataRanges` took it for a hole up to the size of an earlier `fstat`. If the file had grown again when its last byte was read, nothing noticed.
- **Fix.** The rest counts as a hole only if its last byte is then in one, and a second search still finds no data. Otherwise it is read, which gives data or "shrank during the copy". `--archive` uses the same function.
- **Test.** `clients/put_stores_zeros_beside_rewrite`. It is a race, and showed the bug in two of three runs without the fix.
- **Cost.** Two `lseek` calls for a file that ends with a hole.
