# An emptied model log said that the vendor has no proposal

**Found by.** An independent tester (a model), once, [under load](../load-check-0.4.0.md). It was then reproduced on real processes of 0.3.0.

**How it showed.** The model log lost every disk after a merge and a proposal. Until `model recover`, `accept-proposal` exited with 2: "the vendor has no service proposal".

**Cause.** Reads of proposals confirmed the leader, but not that its log was complete.

**Fix.** A site's and the operator's reads of proposals make the check of [the list of versions](restored_model_log_serves_old_version.md). `accept-proposal` then exits with 75 and names
`model recover`, and `policy show` reports the proposals as unknown. The other reads were left unchanged after reading their code: a merge lists the versions before it reads withdrawal positions or a report,
and heads, lineage and models need a witnessed checkpoint, which an emptied log lacks.

**Second fix.** Proposals are outside the tree, so nothing showed their loss if no entry was lost with them. Each change now raises a revision on the model log's mirror before it is confirmed.
A leader that finds the mirror ahead commits that fact, and serves no proposal until `model recover` names that loss as repaired. A read waits for the mirror only after an election without a verified majority.

| Rejected | Reason |
| --- | --- |
| Refuse after every such election | Every power cut would need `model recover` |
| The newest proposal that a site has seen | A site that had not read it yet would still be told that there is none |
| The proposals themselves on the shard | The registry already has the copies, and the shard would need an order for each page |

**Test.** `test_emptied_log_answers_no_proposal_read_before_its_refill` in `tests/simulation/test_model_recovery.py`, and the tests after it.

**Cost.** Two requests to the mirror and one more Raft record for each published page, and one request a minute. `vendor propose` needed every shard already. One new shard record, and one new setting.
A loss of the model log and its mirror together is not detected. Speed was not measured.
