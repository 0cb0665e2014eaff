# OTHER1: quotas were escaped in three ways

Found by a model tester.

**How it showed.** A user over quota extended every existing file to the end of its segment. A renamed hard link took
its file out of a project. The usage of 512 huge sparse files wrapped to zero.

**Cause.** Only the allocation of a segment was checked. A rename moved the whole charge whatever the link count. The
sum had 64 bits.

**Fix.** A file that is opened over its quota asks the leader before it grows. The rename of a file with several names
across a project gives `EXDEV`. The sum has a carry.

**Test.** The five scripts of OTHER1 in tests/finds.

**Cost.** None expected; not measured.

**Failed attempts.** None.

**Follow-up.** A model tester found three faults in the first fix. An overwrite of unreported bytes gave `EDQUOT`; the
client now asks for the real size. A rename used the directory of the newest link as its source, which gave a false
`EXDEV` and another escape; it now uses its real source, and never moves the charge of a file with several names. Each
has a script in tests/finds.
