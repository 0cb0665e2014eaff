# OTHER15: a heterogeneous Slurm job got only its first component's weight

Found by a model tester.

**How it showed.** The tasks on all 1 + 3 nodes were charged to the first component, which had weight 1.

**Cause.** The prolog registered each component with its own nodes, but one `srun` gives all tasks the first component's
id.

**Fix.** The first component gets the nodes of all. A client charges a later component to the first, so that the weights
do not add up to more. Slurm with cgroups has not been run.

**Test.** `permissions/slurm_heterogeneous_job_gets_first_weight` in tests/finds, and
`ComponentsOfAHeterogeneousJobAreChargedToTheFirst`.

**Cost.** None.

**Failed attempts.** None.
