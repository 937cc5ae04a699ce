# A restored gate with a stop refused a delivered release

**Found by.** An independent tester (a model), in the record of a load with restores. Release 0.3.0 has it too.

**How it showed.** Between a restore and `gate recover`, repeating a delivered release exited with 3, "paused: the owner stopped releases".
The stop came from a `policy pause` after the restore, or from the backup, although the owner had resumed since.

**Cause.** The sequencer refused for a stop before it waited for the comparison with the mirror, so it took a lost release for a new one.

**Fix.** It waits for that comparison first, as it already did for a logged pause.

**Test.** `tests/unit/gate/test_stop.py`: `test_stop_of_a_restored_gate_does_not_refuse_a_delivered_release`.

**Cost.** If most replicas have rebooted and the shard is unreachable, a release during a stop exits with 75, not 3. It is still not admitted.
A [releaser of 0.3.0](old_release_waits_through_stop.md) that was still waiting at the resume sent the totals that it had read, which needed another fix.
