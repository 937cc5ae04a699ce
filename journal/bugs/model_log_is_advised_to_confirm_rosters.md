# The model log was advised to run `vendor confirm-rosters`

**Found by.** An independent tester (a model).

**How it showed.** The witnesses and the shard were restored to before a rotation of all the model log's keys. Its replicas logged the advice `vendor confirm-rosters`, which exits with 2 for that log. `model recover` repaired it.

**Cause.** A witness's and a shard's refusals of a link had the sites' advice for every log.

**Fix.** They choose it by the log, as the other refusals do.

**Test.** `test_refusal_of_a_model_log_link_advises_model_recover` in `unit/witness/test_link_admission.py`.

**Cost.** None.
