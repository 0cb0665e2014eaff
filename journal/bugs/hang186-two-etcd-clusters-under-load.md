# HANG186: `metadata accept-loss` still forms two etcd clusters on an overloaded machine

- **Symptom.** That of [HANG68](hang68-accepted-loss-forms-two-clusters.md): all metadata servers restart during the command, which exits with 0, and members 0 and 1
  each form a cluster. `status` stays degraded for 30 s, and again after a full restart ("etcd has 1 members"). The three files written in between read back.
- **Test.** `operator/accept_loss_forms_two_etcd_clusters`, which CI had never run. It failed in 1 of 11 attempts, at a load average of about 90 on 32 cores.
  It was not run on an idle machine.
- **Cause.** Each launcher decided by itself, after 4 s without a better report. A founder stops reporting when it executes etcd, so one that took longer than that to listen got a rival.
- **Fix.** A launcher only offers to form the cluster. The command accepts one offer, and another only after that one is withdrawn.
- **Test of the fix.** `test_only_one_member_forms_a_cluster_although_it_starts_slowly` delays the founder's etcd by 12 s. It had two founders before.
