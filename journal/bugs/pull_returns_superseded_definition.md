# A pull returned a superseded definition's weights

**Found by.** An independent tester (a model).

**How it showed.** After a plan changed an adapter's definition, and a later plan renamed or changed it again, `model pull --query` wrote the initial weights, with exit code 0.

**Cause.** Only `model init` and `model publish` record a name, so the metadata still named the first definition. It was used whenever no approved plan had that name with a tensor in the model, and also, without reading any plan, if it named every tensor.

**Fix.** The operator and the auditor share one rule. The metadata's definition is refused, with a request for `--plan`, if no approved plan has it and the model has a definition that the metadata does not name, and for which no approved plan has other tensor names. The operator reads the sites' plans unless the model has one definition.

**Test.** `test_pull_returns_no_superseded_definition` and `test_pull_does_not_ignore_that_a_name_moved_to_another_recorded_definition`.

**Cost.** For a model with several definitions, the operator's `--query` without `--plan` needs the shards. A site that pulls an adapter outside its own plan may need `--plan`.
