# Commands waited for a refill of lost entries

**Found by.** An independent tester (a model), in a load check whose faults exceeded the loss bound. It was reproduced in the simulator.

**How it showed.** A gate and its shard both lost merged releases, and `gate recover` started a successor log. `stats export` and `model show --releases`
of that version kept exiting with 75, "until its gate refills it".

**Cause.** Every range that a mirror could not return counted as a pending refill.

**Fix.** A gate refills each ended generation as far as it can before it delivers the next. So if the mirror lacks the range and holds a later generation,
those commands and `model verify` exit with 2, and say that the entries are lost. Nothing is stored: they succeed again if the entries return.
Merges are unchanged. The version itself cannot be recomputed without its releases.

**Test.** `test_version_with_lost_entries_is_not_found_once_the_mirror_has_a_successor` in `tests/unit/aggregator/test_earlier_entries.py`.

**Cost.** One more request to the shard before such a command fails.
