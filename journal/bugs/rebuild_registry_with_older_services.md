# A registry was not rebuilt from services of 0.2.0

**Found by.** An independent tester (a model).

**How it showed.** `vendor rebuild-registry` reported agreement and restored nothing, and `vendor enrol` could then assign a slot twice.

**Cause.** A missing endpoint counted as an empty inventory, and as a granted reservation.

**Fix.** Both are "upgrade needed". The partial repair from origins that a version names is deleted.

**Test.** `test_services_without_an_inventory_or_reservations_need_an_upgrade` in `tests/unit/aggregator/test_registry.py`.

**Cost.** `vendor enrol`, `vendor propose` and `vendor rebuild-registry` need services of 0.3.0 or later.

**Review.** An independent tester (a model) saw the test fail without either half of the fix.
