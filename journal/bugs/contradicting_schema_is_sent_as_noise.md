# A column type that contradicts the plan was sent as noise

**Found by.** An independent tester (a model).

**How it showed.** `releaser serve` charged for a day whose schema showed that no row could be usable: a fixed-size list for a `sum`, a fixed-size list of texts of another length, a list of another size beside a correct declaration, nested fixed-size lists of another shape in a part's struct, or a named table's struct for a query without `tensors`.

**Cause.** Types were compared only for a query with `dimension` or undeclared `tensors`, and only flat lists of numbers had a size.

**Fix.** The schemas are compared with every `sum` and `vector_sum` of their table. [One file's type does not decide, and none does with `"skip"`](inferred_vector_type_holds_day.md).

**Test.** `test_type_that_contradicts_the_plan_holds_the_day_back` and `test_declaration_does_not_excuse_a_type_of_another_length`.

**Cost.** For a sum, the scheduler reads the first file's schema a second time, and with `ambiguous_rows = "never"` that of every file. That was not timed.

**Not changed.** Text or a variable list for a number, and a scalar for a vector, are still sent as noise unless the site sets `ambiguous_rows = "never"`. [Exporters infer those types from cells](k11_serve_releases_refused_totals.md), so one row would decide whether the day leaves.
