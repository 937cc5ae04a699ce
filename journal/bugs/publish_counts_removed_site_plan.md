# A departed site's last plan refuses a publish

**Found by.** An independent tester (a model).

**How it showed.** One site was closed and removed. The other then approved a new `clip_norm`, and the model had only that definition. `model publish` of the adapter without `--plan` exited with 2,
because a tensor "belongs to" two definitions. The departed site can never approve another plan, so every later publish needs `--plan`. 0.5.0 published the file.

**Cause.** Since the fix of `publish_misses_approved_definition`, `build_published_model` counts every site's definitions, and `_fetch_approved_plans` in `aggregator/model_download.py` includes closed and removed sites.

**Fix.** A publish ignores the plans of removed sites, which never pull a later version. A closed site can still pull, so its plan counts until the vendor removes it.

**Test.** `integration/test_adapter_models.py`: `test_publish_ignores_the_plan_of_a_removed_site`. No independent tester has tried this fix.

**Cost.** None.
