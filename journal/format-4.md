# Log format 4

**Problem.** Four features each need a change to a site's log, and every activation makes a site upgrade all of its readers first. So one format carries all four, although the commands for three of them came later.
The model log is unchanged, because auditors of 0.6.0 reject any new field there.

These options were compared by reasoning. Only the chosen ones were built.

| Question | Rejected | Why | Chosen |
| --- | --- | --- | --- |
| Digests of a large payload | Larger chunks, or a tree of digests | Every store, request and stored file counts in chunks of 128 KiB | Payloads of at most 160 MiB. Their 1,280 digests take 54,616 of an entry's 65,535 bytes, and 134,217,728 values in `int8` need 1,028 |
| The size of a plan | 1.2 MiB, for 4,096 names of 256 characters | A proposal and a delivery carry a plan through proxies that allow 1 MiB | 768 KiB, as before. It fits 4,096 names of 160 bytes, and Llama's have about 65 |
| The version of a large plan | Version 2 with higher limits | A reader of 0.6.0 would call it invalid, where version 3 gives "upgrade needed" | Version 3 |
| `replay_sha256` without a record | Omitted | The entry of a single count would stay guessable from its hash, which a witness can see for a release that never leaves | 32 random bytes |
| The replay key | A roster item | It would need a handover, and witnesses have no use for it | A command |
| Who checks the number of replicas | The chain alone | A witness verifies chains without the log, so it cannot know the format | The chain permits the change for a site, and the ledger requires format 4 at its entry. A successor's first link keeps the number, because its genesis entry precedes any activation |
| Serials after five replicas become three | Compared with the previous link | A later return to five could lower a serial, which revives a revoked certificate | Compared with the last link that has the index |
| A partial forfeit | The command opens the period itself | The command has no time, and a delay before the first period entry could then move the lost spend into a period that has ended | The first period entry completes it, as it does a whole forfeit. The lost amount goes to whichever period is open then |
| Budgets and plans before that entry | Applied at once | Another privacy unit or delta could then share the continued period | Invalid until the period opens |

The gate still refuses a roster with another number of replicas than it has members, because each member signs with the key at its own index.

The ledger trusts two things that a recovery with an amount must ensure. The spend is limited to the cap of `budget`, so a budget below the one that the lost entries had would refund the difference at a later raise.
And the plan must be the one in force, because a pending one with another privacy unit would share the continued period.

**Tests.** `unit/ledger/test_format_4.py`, `unit/audit/test_recoveries.py`, and the simulators `new-formats`, `files`, `restore-files` and `admin`.
