# `gate recover` fails after restores across a roster change

**Found by** the `admin` simulator, in three of 20,000 seeds at `9494c881`. The healing omitted no step of the manual.

| Seed | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 11002319 | `roster-fork`, with exit code 1 | One shard replica alone held a roster branch, which the others copied between two of the gate's requests. Only the first request of a pass looked for a branch | Each read of a refill does. The check before a successor gives a refusal, after which the command repeats the refill |
| 11016994 | Exit code 2, and the advice to run `vendor confirm-rosters` | The restored shard knew only the first roster. The leader was a replacement without that key, and a transfer compared only each member's newest key | A member with a key of the shard's last roster leads |
| 11003499 | Exit code 75, and the advice to pass `--skip-former-shard` | The former shard's rosters preceded a fork. It refused the keys of the continuing branch, which the witnesses' branch had revoked | A shard that refuses every key is asked again under each branch of the witnesses |

The test of the second cause showed a fourth. The gate tried its other keys only if the shard refused its head, and not if it refused the entries that prove that head.

Ranking the members by how many rosters they can sign for was tried first. It broke the recovery from an emptied shard, which accepts no former key.

**Test.** `simulation/test_roster_branch_recovery.py` has the seeds, and a fixed sequence for each cause. All eight cases failed without the fix.

**Cost.** After a refusal, one further request for each key and branch. Nobody has run these restores on real processes.
