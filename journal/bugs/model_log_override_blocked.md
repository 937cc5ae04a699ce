# The model log could not take a witness override

**Found by.** An independent tester (a model).

**How it showed.** After two lost witnesses and `node update-roster`, or a mistyped `set-witnesses`, every override conflicted and no merge succeeded.

**Cause.** The command built the override on the witnessed chain, while the log had committed one more roster, which could never be witnessed.

**Fix.** It reads the committed chain from a new operator endpoint, `/v1/committed-chain`, as it does from a gate.

**Test.** `test_override_follows_an_unwitnessed_roster_of_the_model_log` in `tests/integration/test_witness_quorums.py`.

**Cost.** One more request in each roster change of the model log.

**Review.** An independent tester (a model) saw the test fail without the fix.
