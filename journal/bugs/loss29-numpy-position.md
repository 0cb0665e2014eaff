# LOSS29: with NumPy 2, the file position wrapped

Found by a model tester.

**How it showed.** After `seek(numpy.uint32(2**32 - 4))`, the second write landed at offset 0.

**Cause.** The position kept the caller's type.

**Fix.** `seek` converts its offset to `int`.

**Test.** `test_position_does_not_wrap_with_a_numpy_offset`. The original script needs NumPy 2.

**Cost.** None expected; not measured.

**Failed attempts.** None.
