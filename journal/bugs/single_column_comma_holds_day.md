# A comma in the only column held a day back

**Found by.** An independent tester (a model).

**Symptom.** The unit `Acme, Inc. 17`, from a writer of semicolons, was a wrong field count.

**Cause.** A header of one column shows no delimiter, and a comma was assumed.

**Fix.** Each row of such a file is one cell. The comma could also show a faulty export, so it is the cause `unquoted_delimiter`: `release`
refuses it, and `serve` reads it and alerts. With `decimal_mark = ","`, the semicolon takes that role.

**Test.** `test_comma_in_the_only_column_is_text`.

**Cost.** Speed was not measured.
