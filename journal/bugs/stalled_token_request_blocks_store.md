# One stalled token request took two minutes

**Found by.** An independent tester (a model).

**How it showed.** With a federated Google identity, one unanswered request to the token service stalled `release` for 121 s.

**Cause.** The request had google-auth's timeout of 120 s.

**Fix.** Each attempt has 10 s.

**Test.** `test_federated_google_credentials_are_exchanged_for_a_token`, with `stalled-token`.

**Cost.** A token service that always takes longer than 10 s cannot be used.
