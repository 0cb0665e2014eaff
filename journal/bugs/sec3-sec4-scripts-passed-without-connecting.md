# The scripts of SEC3 and SEC4 passed without connecting

Found while raising the wire version.

**How it showed.** Both printed "PASS" with `ConnectionResetError` as their result.

**Cause.** Their client still spoke wire format 3, and they took any failure for the expected refusal.

**Fix.** The client speaks the current format, and each script first reads a permitted file with it. Both bugs are still fixed.
