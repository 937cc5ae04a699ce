# A departed site's last plan refuses a publish

**Found by.** An independent tester (a model).

**How it showed.** One site was closed and removed. The other then approved a new `clip_norm`, and the model had only that definition. `model publish` of the adapter without `--plan` exited with 2,
because a tensor "belongs to" two definitions. The departed site can never approve another plan, so every later publish needs `--plan`. 0.5.0 published the file.

**Cause.** Since the fix of `publish_misses_approved_definition`, `build_published_model` counts every site's definitions, and `_fetch_approved_plans` in `aggregator/model_download.py` includes closed and removed sites.

**Still open.** No fix was tried. The proposed one: ignore a closed or removed site's definition unless the parent has its tensor.

**Test.** `tests/open_bugs/scripts/publish_counts_removed_site_plan.py` is expected to fail.
