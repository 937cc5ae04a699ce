# `gate recover` fails after restores across a roster change

**Open, and not diagnosed.** Three of 20,000 `admin` seeds found it at `9494c881`. Nobody has run them on real processes, or checked whether the simulator's healing omits a step of the manual.

| Seed | What `gate recover` says after healing |
| --- | --- |
| 11002319 | `roster-fork`, with exit code 1. The gate, shard, witnesses and archive were restored to before a rotation of the log's key, and the witnesses then to after it, around another roster change |
| 11016994 | That a roster is not logged, with exit code 2 and the advice to run `vendor confirm-rosters`. The gate was restored to a roster branch that the witnesses and the shard had lost |
| 11003499 | That a former shard refuses the replica's key, with exit code 75 and the advice to pass `--skip-former-shard`. This seed is not shrunk |

**Test.** `tests/simulation/test_known_recovery_issues.py` has a strict expected failure for each. No fix was tried.
