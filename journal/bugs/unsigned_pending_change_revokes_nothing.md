# A restored revocation that awaited its signature revoked nothing

**Found by.** An independent tester (a model).

**How it showed.** A backup was made while `revoke-certificate releaser` awaited an offline signature. After its restore, a later revocation exited with 0, and the leaked certificate still released.

**Cause.** `is_submitted` was stored before the roster was signed.

**Fix.** It is stored just before the roster is sent. A gate's prepared roster is first sent only after the gate has shown its chain, so an attempt during an outage does not mark a restored file either.

**Test.** `test_restored_unsigned_revocation_is_not_resumed_after_an_outage` in `tests/integration/test_certificate_revocation.py`.

**Cost.** None known: reading the gate's chain and logging a roster both need a leader with a quorum.
