# One checkpoint exceeded a proxy's body limit

**Found by.** An independent tester (a model).

**Symptom.** Five releases of 400 kB were committed during a witness outage. Behind a limit of 1 MiB, none of them and no later one was delivered.

**Cause.** A delivery ends at a witnessed checkpoint, and the whole backlog got one.

**Fix.** The publisher has a backlog witnessed in steps of up to 896 KiB, which end at record boundaries. It does so during the outage too, because a
witness that has cosigned more cannot go back. If one has, under an earlier version, the step extends to its size.

**Test.** `test_backlog_of_a_witness_outage_is_witnessed_in_steps`, also across a roster change and an upgrade.

**Cost.** One round of cosignatures for each step. Releases of one record, and a backlog before an override of the witnesses, still share a
checkpoint.
