# HANG83: `put /dev/stdin` never ended if standard input was closed

- **Found by** a model developer.
- **Cause.** gRPC's initializer opens an eventfd before `main`, which got descriptor 0. Any pipe or socket could likewise get the number of a closed stream.
- **Fix.** Before all initializers, the program opens `/dev/null` for each closed stream, in the direction that still gives `EBADF`.
- **Test.** `test_closed_standard_stream_is_an_error`.
- **Cost.** Three system calls at each start.
- **Failed attempts.** `main` and a constructor of the highest priority both run after the initializers of shared libraries.
