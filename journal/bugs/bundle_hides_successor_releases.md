# A bundle could hide a successor log

**Found by.** An independent tester (a model).

**How it showed.** The holder of the auditor's key sealed an old bundle with new cosignatures. It verified with a current `witnessed_at`, without the
successor's releases.

**Cause.** `/v1/report` cosigned the last checkpoint of an ended generation with the present time.

**Fix.** A witness reports an ended generation with its stored cosignature. That left standard witnesses, those of 0.3.0, and any that a successor or an
override has replaced without their knowledge. A verifier cannot tell these from others, so a bundle's `witnessed_at` is now the latest time that a replica
majority signed too. The witnesses' own time is the new field `cosigned_at`. Nothing signed can exclude a successor between the two times.

An override of the model log's witnesses had the same effect on `model_witnessed_at`, so it follows the same rule, beside `model_cosigned_at`.

**Test.** `tests/unit/witness/test_service.py`, in the test of a successor log.
`test_renewed_cosignatures_of_an_ended_log_cannot_hide_its_successor` and `test_renewed_cosignatures_of_the_model_log_prove_no_later_time`.

**Cost.** A bundle's `witnessed_at` is usually the time of the last entry, not that of the export. `model_witnessed_at` is likewise that of the model log's last entry.

The time after `witnessed_at` is [undecidable](../undecidable-hidden-successor.md).

**Review.** An independent tester (a model) could not break `model_cosigned_at` on real processes. Clusters of 0.3.0 and 0.4.0 were exported with both
versions: without a release, before a merge and after one. Both versions verified all 12 bundles. A bundle that was sealed again with model log
cosignatures of a month later kept its `model_witnessed_at`, and without the replicas' signatures it failed with `replica-quorum`. A real override of the
model log's witnesses was not tried. Only the JSON report has `model_cosigned_at`.
