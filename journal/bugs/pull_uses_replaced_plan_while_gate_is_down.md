# A pull used a replaced plan while the gate was down

**Found by.** An independent tester (a model).

**How it showed.** `model pull --query` wrote the abandoned definition's weights, without a warning.

**Cause.** A failed poll was ignored if the auditor had any copy of the log.

**Fix.** Without `--plan`, the plan comes from a linearizable read of the gate, or the command exits with 75. The mirror can lag too, so it is no
substitute. A closed log needs no gate.

**Test.** `integration/test_adapter_models.py`: `test_publish_and_pull_refuse_to_guess_between_two_definitions`.

**Cost.** `--query` without `--plan` needs a quorum of the gate.
