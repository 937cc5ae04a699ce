# A pin or a repeated label reported no deferred site

**Found by.** An independent tester (a model).

**How it showed.** A dry run listed a deferred site, and its `--pin` and a repeat of the label listed none.

**Cause.** The list existed only in the memory of the first call. In a version, a deferred site looks like one without new entries.

**Fix.** A dry run's file holds the list. A merge stores a report in a setting of the model log, by manifest digest, before it submits the version.
Without a report the lists are null. A new field in the version's payload was rejected, because replicas and operators of 0.3.0 refuse unknown fields.

**Test.** `test_pin_and_repeated_label_report_the_deferred_sites` in `tests/unit/aggregator/test_deferred_sites.py`.

**Cost.** One replicated write for each attempt of a merge, kept for good. A dry run's metadata has format 2, which 0.3.0 cannot pin. Speed: not measured.
