# `serve` spent a day on totals that `release` refuses

**Found by.** An independent tester (a model).

**Symptom.** With a missing key, unreadable values, `1,234.5`, or two spellings of every unit, a day left with a total of about 0, and an
alert. A unit with two spellings that are not similar, such as a timestamp and its milliseconds, got two clip norms without any alert.

**Cause.** `serve` skips such cells, so that no cell decides whether a day leaves. [Rows alone cannot show](../undecidable-rows.md) whether the exporter is faulty.

**Fix.** Grouped digits that are unambiguous by themselves are read. For the rest, settings decide. A day with another exporter's files is held back until the site declares:

- the unit's form, with `unit_type`, `unit_pattern` or `unit_register`;
- `ambiguous_rows`. With `"never"`, the exporter validates each cell, so no honest row can cause what `release` refuses, and that holds the day back. `"skip"` is the former behaviour.

A fixed-size list in a Parquet or Arrow schema is now also compared with a query's `dimension`, and `release` refuses a day in which no vector has that length. It used to charge for it, with a warning.

**Tried and rejected.**

- Reading `1.234,5` in any file with semicolons. Its refusal is what shows that the same file's `1.234` is misread, so it needs `decimal_mark`.
- Holding back a typed file whose value column is text, or a scalar for a vector. Exporters that infer types give those to a day with one unreadable cell, or with only nulls, so a cell would decide.
- Counting `unit_matching` as a form. It joins no two notations of a timestamp or an object.
- Sending such a day uncharged. Its noise has the release's privacy cost, and a missing charge would show that no row was usable.
- Requiring `ambiguous_rows` for `OutcomeWriter`'s days too. It would stop every scheduled site at its upgrade, and a site whose agent can write a bad cell must choose `"skip"` anyway.

**Still open.** With `"skip"`, or without the setting on a writer's or an import's day, a day without a usable row is sent as noise, with an alert. No fix is possible there: add unreadable units to the empty day
one at a time, and any rule that holds the full table back has a step at which one unit decides.

**Test.** `test_export_settings.py`, which replaces the script among the open bugs. The other tests of the scheduler declare `"skip"` and a pattern that matches every unit.
Two cases in `test_holding_back.py` are expected to fail.

**Cost.** A site with another exporter adds two settings. For a query with `dimension`, the scheduler reads each typed file's schema a second time. Speed was not measured.

**Closed in 0.7.0** for a site without the setting. See [the producer's check](../producer-checks.md).
