# WRONG14: Python duplicated an append and returned wrong bytes

Found by a model tester.

**How it showed.** Ctrl-C made a buffered file in append mode write its last record twice. After `copy.copy(reader)` the
original read from another position. NumPy integers and `numpy.load` failed. Zarr 2 filled in a chunk after a timeout.

**Cause.** `io.BufferedWriter` repeats a write that raised, and an append is not idempotent. The copy shared the raw
file. NumPy 1 calls `fileno` on any `io.BufferedReader`. Zarr takes any `OSError` for a missing key.

**Fix.** Append mode has no buffer. A copy has its own file. Offsets go through `operator.index`. The buffered classes
wrap those of `io` instead of deriving from them. `cat` and `ls` raise `ReadError`, which is no `OSError`.

**Test.** `clients/python_interrupt_duplicates_append` and `python_file_interface` in tests/finds;
`test_zarr_does_not_take_a_timeout_for_a_missing_chunk`.

**Cost.** Each `write` in append mode is one append; not measured. A program that catches `OSError` for a timeout of
`cat` or `ls` must catch `ReadError`.

**Failed attempts.** None.
