# Open finds in recent fixes

Found by model testers. The causes were read, not traced, and no fix has been tried. `tests/finds/bugs.txt` names each script.

| Id | Cause |
| --- | --- |
| WRONG55 | `FindParent` needs to list each ancestor |
| WRONG54 | `PathWalk::is_retry_` outlives a call that left the mount |
| HANG41 | `OpenTopmostAncestor` causes a `getattr` that calls the agent again (27e4ac3) |
