# Whether a restored gate had an unwitnessed stop

| Case | History | Right answer |
| --- | --- | --- |
| A | The disks are backed up. The witnesses become unreachable, and the owner stops releases. No releaser calls. Every replica that stored the stop is restored. | Refuse the next release |
| B | The disks are backed up. The witnesses become unreachable. The same replicas lose power. | Admit it |

The replicas, the witnesses, the shard and the releaser hold the same bytes in both. Only the owner's archive differs, and the gate cannot call the owner.
No further fact can be recorded, because a stop must succeed while only a replica majority is reachable. Pausing after every such election would make each power cut need the owner.

So a stop is as durable as the replicas' disks until its entry is witnessed. `gate recover`, or a releaser that saw the stop, repeats it in case A.

**Tests.** `test_stop_that_no_releaser_has_seen_survives_a_restore` and `test_releaser_repeats_a_stop_that_was_lost_before_its_entry` in `unit/gate/test_stop_entries.py`;
`test_policy_shows_a_stop_that_a_restore_undid_unnoticed` in `faults/test_stop.py`.

An independent reviewer (a model) agreed: a stop must succeed with nothing outside the replicas reachable, and the one declarable fact, that a restore happened, is `gate recover`.
The neighbouring cases are decidable, and hold on real processes. One intact replica keeps the stop (`test_unwitnessed_stop_survives_on_one_intact_replica`), and two witnesses of four that saw it halt the gate.

**0.6.0 decides it for `node backup`,** whose archive shows that a restore happened. [That gate waits](bugs/restored_gate_releases_before_recovery.md) for `gate recover`. A disk snapshot remains undecidable.
