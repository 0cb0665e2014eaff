# Open finds in recent fixes

Found by model testers. The causes were read, not traced, and no fix has been tried. `tests/finds/bugs.txt` names each script.

| Id | Cause |
| --- | --- |
