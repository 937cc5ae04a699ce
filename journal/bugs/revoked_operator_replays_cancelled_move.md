# `vendor propose` kept a move that a revoked operator had replayed

**Found by.** A developer (a model), beside the other bugs of leaked credentials.

**How it showed.** A leaked operator's certificate stored a cancelled proposal again. The documented response, a revocation and `vendor propose`, left its move pending.

**Cause.** The command took the model log's proposal for the vendor's newest.

**Fix.** Like `model recover`, it first restores the registry's proposal if that has replaced the model log's, and no higher serial is recorded.

**Test.** `test_repeated_propose_cancels_a_move_that_a_revoked_operator_replayed` in `integration/test_leak_responses.py`.

**Cost.** A revocation resets the serials. After one, a restored directory can therefore propose a move again that was cancelled since its backup, which still needs the owner's consent.
