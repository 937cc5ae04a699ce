# A release runs only beside the one before it

**Problem.** 140 lines in 96 source files named an old release. Most chose an older request after a 404, or hid a field from an older client. A balancer's 404 could select such a fallback too,
and several of them skipped a check.

**Rule.** Code that exists only so that programs of 0.5.0 or earlier run is deleted. Code that reads what they stored stays. Commits `4be17e15` and `df4b4c06` removed 601 source lines net, and the tests of those fallbacks.

| What stays | Why |
| --- | --- |
| The names in each `_BASE_FEATURES` | A replica of 0.6.0 enables a feature only once every peer reports it |
| Capability headers that clients send | Without them, a server of 0.6.0 takes the client for an older one. Servers no longer read them |
| `/v1/removal-support` and `/v1/longer-logs` | Commands of 0.6.0 call them |
| The record type of `/v1/add-erasure` | Stored send journals have it |
| A witness's reply to an unsigned exchange of fencing tokens | It stops a destroyed copy that is started with its old program |
| `Refiller._find_accepted_chain` | It was written for shards of 0.4.0, but runs after any refusal that shows no new branch. Its removal was not tried |

## Wrong guesses

- `egressgate-next-plans` looked like a capability header. The command line of 0.6.0 omits it on purpose when it must ignore pending plans, so it stays as an option of the request.
- The witness's challenge, in which a checkpoint endorses an unsigned link, was documented as the path of 0.5.0 gates. Deleting it failed
  `test_other_replicas_endorse_the_successor_of_a_leader_with_revoked_keys`: a restored leader whose own keys are revoked has no other way without the vendor. It stays.
  For such a leader, the owner's key alone can still delay the change by sending a second link, until the vendor runs `vendor confirm-rosters`.

## What the checks beside 0.6.0 found

An independent tester (a model) ran `tests/upgrade` against 0.6.0. No failure came from the deletion.

- **A false, permanent violation.** An upgraded gate refuses to show a range of over 4 chunks to an auditor of 0.6.0. But a relay of 0.6.0 journalled its leader's long ranges and showed them, and the stored `unjustified-send` outlasted the auditor's upgrade.
  Long ranges now wait until every replica of the gate is upgraded. Waiting for log format 4 was not built: it would also spare old shards and auditors, but slow every site that delays the activation.
- **A failed merge.** An upgraded command line asked a shard replica of 0.6.0 for up to 32 chunks, and exited with 2. It now splits a refused range.
- **Not fixed.** An upgraded gate needed about 25 s for 16 MiB to a shard of 0.6.0, and a gate of 0.6.0 about 3 s (one run, on a busy machine). The documented order excludes that pair.
- **By review.** `outcomes seal` no longer recognises a part that a writer of 0.5.0 left in a store after a failed seal, so such a day must be sealed before the upgrade.
