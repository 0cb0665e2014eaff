# HANG18: slow or failing name lookups stopped all connections

Found by a model tester.

**How it showed.** With the first of two DNS servers dead, no new connection and no failover succeeded. A client without
descriptors hung, and a host's second address was never tried.

**Cause.** Each connection looked its name up again, and was retired before the answer. `EMFILE` counted as an unknown
host. Every attempt began with the first address.

**Fix.** Each transport has a resolver, whose lookups outlive their connections and run on threads of their own. Its
last result serves at once while it is refreshed. An address that fails goes last. `EMFILE` closes idle connections.

**Test.** `AddressResolverTest`, and the three scripts in tests/finds.

**Cost.** After a change of a host's address, one attempt goes to the old one.

**Failed attempts.** None.
