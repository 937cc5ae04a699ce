# A shard that is emptied during `fleet status` makes a site `not-joined`

**Found by** an independent tester (a model), in the [load check](../load-check-0.4.0.md). 0.3.0 has it too.

**How it showed.** All replicas of a shard lost their disks while the command ran. It showed a site that had delivered as `not-joined`, with `is_checked`.
A command that starts after the loss shows `behind`.

**Cause.** `aggregator/fleet.py` checks the mirror's head against the witnesses, and reads the window's state in a later request, which it does not compare with that head.

**Fix.** After the states, it reads the heads of the sites that are not `delivered` again. A mirror that has become shorter is `behind`.
A mirror that is both emptied and completely refilled between those two reads would still be missed; that was not seen.

**Test.** `test_shard_that_is_emptied_after_its_heads_were_read_is_detected`.

**Cost.** One more request for each batch that has such a site. Speed: not measured.
