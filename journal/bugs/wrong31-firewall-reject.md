# WRONG31: a firewall's rejection gave a permanent EACCES

Found by a model tester.

**How it showed.** With one server behind an "administratively prohibited" reject, calls failed with `EACCES`, and no
other server was tried.

**Cause.** `EACCES` from `connect` counted as a refused authentication.

**Fix.** Only a failed handshake is final.

**Test.** `history/firewall_reject_gives_eacces` in tests/finds.

**Cost.** None expected; not measured.

**Failed attempts.** None.
