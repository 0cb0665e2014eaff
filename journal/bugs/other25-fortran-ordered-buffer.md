# OTHER25: a Fortran-ordered array gave `BufferError`

- **Found by** a model tester, as a lead that a model developer reproduced. The manual promises any contiguous buffer.
- **Cause.** `get_address` asked for `PyBUF_SIMPLE`, which implies C order.
- **Fix.** It asks for `PyBUF_ANY_CONTIGUOUS`. The buffered files of fsspec's `open` follow `io.BufferedWriter`, which needs C order.
- **Test.** `test_fortran_ordered_array_is_transferred_in_memory_order`.
- **Cost.** None.

Zarr 2.13 with fsspec 2022.11 transposes an uncompressed chunk in Fortran order, also on `file://`: `maybe_convert` in fsspec/mapping.py converts it to bytes in C order before any file system sees it.
