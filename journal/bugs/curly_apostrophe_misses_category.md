# A curly apostrophe missed its category without a warning

**Found by.** An independent tester (a model), as a lead.

**Symptom.** `won’t` was an unlisted label beside the category `won't`, and so was `won't` beside `won’t`. Nothing alerted.

**Cause.** `similar_label` relied on NFKC, which keeps curly quotes and dashes, and converted only the cell.

**Fix.** The cell and the plan's labels are compared with ASCII quotes and hyphens. The label stays unlisted, so no total changes.

**Test.** `test_label_with_other_punctuation_is_reported_as_similar`.

**Cost.** `release` refuses such a day, and `serve` alerts. Each distinct unlisted label is normalized once more. Speed was not measured.
