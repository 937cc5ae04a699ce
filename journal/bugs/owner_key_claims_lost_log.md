# An owner's key alone gave witnesses another first roster

**Found by** a model that reviewed [the second credential](../second-credential.md). An independent tester (a model) suspected the same of a group that never knew the log.

**How it showed.** All witnesses were emptied, and the shard was down. The site's first owner key posted another link 0, after which the witnesses refused the gate. For the model log, the shard could be up.

**Cause.** A witness took a silent shard for one that lacks the log. A shard also hid the model log's chain.

**Fix.** If neither a witness nor its peers know a log, it answers 503 until a majority of the shard has answered. One that is about to join a log can ask that log's witnesses instead.
A shard shows the model log's rosters, but not its checkpoint, and a catch-up ignores them, because they can precede their cosignatures.
A witness without `peer_urls` still accepts link 0: it may have no outside route, and it is the one faulty witness that every roster tolerates.

**Test.** `test_owner_key_claims_no_lost_log_while_its_shard_is_down` in `unit/witness/test_link_admission.py`, and `test_model_logs_owner_key_alone_claims_no_witness_that_lacks_the_log` in `unit/aggregator/test_stolen_keys.py`.
The shard of the witnesses' test fleet now answers while a test adds a roster. `test_only_the_replicas_of_the_model_log_read_its_copy` now expects the rosters, and still no checkpoint.
The `restore` simulator forks a log by emptying every witness while the shard is down, which this rule prevents. Three tests need that fork, so that phase keeps the former rule, with the same seeds.

**Cost.** Availability: a new log, and one that all its witnesses have lost, logs nothing while its shard is down.

## What stays open

Witnesses that have lost a log together with its shard accept any link 0, and so does an emptied shard until the gate has refilled it. Each has an expected failure in those two files.
The only lasting fact about a log is its enrolment, which names the first owner key and nothing else of the site. A new site's first request has that enrolment and a link 0 that the key has signed, and so has the thief's.
A server with an empty disk has the same state in both cases, so a rule that refuses one refuses the other.

| Option | Result |
| --- | --- |
| The enrolment also names the log key, or expires | Rejected on paper. It is a new signed format, and the enrolment of an existing site cannot change |
| An empty shard asks the witnesses of link 0 | Rejected on paper. The thief writes that list, and a shard has no other. A roster may list only witnesses that a shard cannot ask |
| The operator confirms each link 0 | Rejected on paper. Sites on 0.5.0 could not join by their manual, and an emptied shard would no longer refill by itself |
| The shard's link 0 replaces the witnesses' | Rejected on paper. A shard could then make witnesses forget what they have cosigned |

The thief gains no stored payload, because the claimed servers have none, but it blocks the site, and can deliver releases in its name. Emptying those servers again, and `vendor confirm-rosters`, ends that.
