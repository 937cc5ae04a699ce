# A publish updated a definition that the fleet did not use

**Found by.** An independent tester (a model).

**How it showed.** After a trial's weights were carried over, a publish without `--plan` reached only the trial's definition.

**Cause.** The model's metadata has one definition for each query name, and the last `--plan` had replaced it.

**Fix.** The publish also reads the sites' plans, as the operator's pull does, and refuses a name
with two meanings. A site's plan can cause only that refusal, and never selects a tensor.

**Test.** `integration/test_adapter_models.py`: `test_publish_and_pull_refuse_to_guess_between_two_definitions`.

**Cost.** Such a publish reads the shards.
