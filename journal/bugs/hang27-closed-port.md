# HANG27: one server's closed port took the healthy servers down

Found by a model tester.

**How it showed.** A firewall closed one storage server's port, while its own connections worked. The leader suspended
the healthy disks one after another.

**Cause.** A one-sided silence counted only once it was acted on, so each link was judged alone, and a tie suspended the
higher disk id.

**Fix.** Every suspect link counts, and a tie suspends the disk that does not answer.

**Test.** `DiskThatAcceptsNoConnectionIsSuspendedInsteadOfItsPartner`.

**Cost.** None expected; not measured.

**Failed attempts.** None.
