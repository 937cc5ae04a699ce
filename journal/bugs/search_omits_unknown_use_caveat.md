# A search omitted releases of unknown use in silence

**Found by.** An independent tester (a model), before the release.

**How it showed.** On the page of an audit without the model log, `not merged yet` gave "0 releases". Version 0.3.0 added how many releases of unknown
use were not listed.

**Cause.** The phrase [became a status of its own](audit_page_misstatements.md), and only the status `not merged` had that remark.

**Fix.** The remark is selected by the negation that a status contains.

**Test.** `tests/unit/audit/test_page.py`: `test_status_finds_exactly_its_releases_as_a_filter_and_as_a_search`.

**Cost.** None.
