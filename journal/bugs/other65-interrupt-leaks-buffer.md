# OTHER65: Ctrl-C in a Python read or write could raise `BufferError`

- **Found by** a model developer: `test_no_buffer_is_used_after_any_number_of_interrupts` failed in 3 of 7 runs on a loaded machine.
- **Cause.** A signal handler could raise between `PyObject_GetBuffer` and `PyBuffer_Release` in `get_address`. The view then stayed exported for good.
- **Fix.** Both calls run with no bytecode between them.
- **Test.** `test_interrupt_at_any_line_of_get_address_releases_the_buffer`.
- **Cost.** None known.
