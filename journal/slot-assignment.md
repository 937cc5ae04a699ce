# Who assigns a slot

The next slot was one above the registry's highest. A vendor's directory that was restored from a backup therefore gave a slot to a second site, and
every later merge failed.

| Option | Result |
| --- | --- |
| Read the slots of the newest model version | Misses each site that enrolled since the last merge |
| Also list the shards' sites | Misses a site that has its response and has not started its gate, which can take a customer weeks |
| Random slots | Every version's usage tree would have 65,536 leaves, and collisions stay possible |
| A new record for enrolments on the shards | Replicas of 0.2.0 cannot decode it |
| Reserve the slot in a replicated setting of the model log | Followers of 0.2.0 already store settings. A refill from the mirror loses it |

`vendor enrol` uses the first two and the last together. A slot can then repeat only if the directory and the model log's reservation are both lost
before the site delivers or a version lists it. `vendor rebuild-registry` resolves that too. Each shard's list is the union of a replica majority's,
because one replica may lack a site that the other two acknowledged.

A vendor could enrol sites before it had started any service, and still can: `vendor init` leaves a marker file, and only while that exists does
an enrolment go on without the model log.
