# One huge slot blocked every later enrolment

**Found by.** An independent tester (a model).

**How it showed.** By reading: `/v1/reserve-slot` stored any slot, and each later reservation lies above the last.

**Cause.** Only the client checked the limit, after the reservation.

**Fix.** The model log refuses a slot beyond the last, and ignores one that 0.3.0 has stored.

**Test.** `test_slot_beyond_the_last_is_refused_and_not_stored` in `tests/unit/aggregator/test_registry.py`.

**Cost.** None.

**Review.** An independent tester (a model) saw the test fail without the refusal, and added `test_stored_slot_beyond_the_last_is_ignored` for the stored slot.
