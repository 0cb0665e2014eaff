# A session expiry cleared the set-id bits of a file that nobody wrote

Found by a model tester.

**How it showed.** A non-owner had a file with mode 2777 open for writing on a paused mount. Afterwards its mode was
777.

**Cause.** The reopen cleared the bits, because a `chmod` may have set them since the expiry, and the handle would not
clear those before its next write.

**Fix.** A handle that has yet to send the request that clears the bits says so in its reopen, and the leader leaves
them. That request waits for a reopen in flight.

**Test.** `SetIdBitsLastUntilTheFirstWrite`.

**Cost.** None expected; not measured.

**Failed attempts.** None.
