# WRONG703: `File.read()` and `cat` returned part of an atomic write

- **Found by** a model tester. Beside one write of 2,000 bytes over 1,000, they returned the first 1,000 new bytes as the whole file.
- **Cause.** They queried the size, and read exactly that length. So did `fairfs get`.
- **Fix.** They ask for one more byte. If it exists, they read the last stripe unit again as a whole, and Python continues until a read is short.
- **Test.** `test_whole_file_read_returns_part_of_write.py` and `test_read_to_the_end_includes_a_write_after_the_size_query`. No test shows the race in `get`.
- **Cost.** The last read of a file reaches past its end.
