# PostgreSQL's escaped delimiter held a day back

**Found by.** An independent tester (a model).

**Symptom.** A cell `a\|b` from a text `COPY` was a wrong field count.

**Cause.** That of [escaped line breaks](escaped_line_break_adds_units.md). Escapes also stayed in the cells, so such a unit differed
from itself in Parquet.

**Fix.** The dialect `"escaped"` decodes PostgreSQL's letters and `\N`.

**Test.** `test_escapes_of_postgresql_are_decoded`.

**Cost.** Speed was not measured.
