# An owner key read the mirror through a branch from an old roster

**Found by** an independent tester (a model).

**How it showed.** A site had moved to another witness group. Its owner key signed another roster 1 with a read grant, and read the mirror although every present witness answered the shard. The audit was proven.
With a link that listed its own witnesses, the key also made the shard store a witnessed conflict.

**Cause.** The shard asked only the witnesses of the last shared link, which were retired. It judged a conflict by the request's unconfirmed chain.

**Fix.** If the witnesses of the stored chain answer, they too must know a key that only another branch lists. A conflict needs the quorums of a [confirmed roster](../witnessed-links.md).

**Test.** `test_branch_from_a_roster_with_former_witnesses_reads_nothing` and `test_unconfirmed_witnesses_prove_no_conflict` in `tests/unit/aggregator/test_stolen_keys.py`.

**Cost.** Such a read takes one more round trip. If two real branches have different witnesses, a replica whose key only its own branch lists cannot read the other while that one's witnesses answer.
