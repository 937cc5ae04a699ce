# A site that lost its slot and resends its old request cannot join

**Found by.** An independent tester (a model).

**How it showed.** `vendor enrol` accepted the old request, and `site join` refused the response, because that directory had joined. After a new `site init`, the site was "already enrolled with another owner key".

**Cause.** `vendor enrol` ignored the registry's rejected enrolments.

**Fix.** It refuses a request with the owner key of one, and names `site init`. `vendor rebuild-registry` now also writes the `.rejected` file of an enrolment that only a shard had.

**Test.** `tests/unit/provision/test_lost_slot.py` fails without the fix.

**Cost.** A site that lost its slot before it joined needs a new `site init` too, as the command's output always said. The vendor cannot tell whether it has joined,
and a second enrolment cannot be replaced once a version lists it. So the integration test of a slot that was assigned twice now expects that refusal, and then enrols a new key.
A site that is already in this state needs another name.

**Review of a changed check.** An independent reviewer (a model) found the integration test as strict as before, since it asserts the same slots and also the refusal.
