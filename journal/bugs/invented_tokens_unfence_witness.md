# Invented tokens kept a destroyed witness running

**Found by** an independent tester (a model).

**How it showed.** A client without a credential posted random fencing tokens to each peer. The old copy of a moved witness then ran and cosigned.

**Cause.** A peer kept only the newest 256 tokens, from any sender.

**Fix.** A witness signs its exchange. A peer keeps the tokens of each key that a roster lists as a witness apart, and answers with the signer's first. Unsigned tokens, from a witness of 0.5.0, share one list as before.

**Test.** `tests/unit/witness/test_fencing_tokens.py` fails without the fix.

**Cost.** Protocol: the request has the signature headers, which a peer of 0.5.0 ignores.
