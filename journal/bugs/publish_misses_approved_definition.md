# A publish missed a definition that had no tensor yet

**Found by.** An independent tester (a model).

**How it showed.** The fleet approved a new `clip_norm`. Before the next merge, `model publish` without `--plan` exited with 0 and updated the former definition. That merge started the new one from zero.

**Cause.** The check for a name with two meanings considered only the definitions that the parent had.

**Fix.** It considers every approved plan. A repeat of a logged label skips that read, so no later approval or outage fails it.

**Test.** `test_publish_refuses_a_name_of_an_approved_definition_without_a_tensor` in `tests/integration/test_adapter_models.py`.

**Cost.** Each publish of an adapter's tensor names needs every shard, unless it has `--plan`.
