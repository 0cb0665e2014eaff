# OTHER7: the manual contradicted itself

Found by a model reviewer.

**How it showed.** Thirteen statements disagreed with others. One told operators to erase only the first 64 MiB of a
disk, although its last MiB must be blank too.

**Cause.** Facts stood in several places, and only one was updated.

**Fix.** Each place now states the same fact, or links to the one that does.

**Test.** None: the tests of the manual run its commands and links, not its prose.

**Cost.** None expected; not measured.

**Failed attempts.** None.
