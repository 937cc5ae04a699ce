# The only row of an undeclared table decides whether a day leaves

**Found by.** A lead of an independent tester (a model), which a developer (a model) reproduced.

**How it showed.** An agent declared only a table that no query reads, and another exporter wrote the query's table. The scheduler's checks held the day back without that table's only file, and passed it with the file.

**Cause.** Without the file, the declared name looks like a misspelling of the query's.

**Open.** Holding back both days would stop a site with two correct producers, and sending both would send a misspelled table as noise. If the agent declares the query's table too, both days leave.

**Test.** `test_only_row_of_an_undeclared_table_does_not_decide_whether_the_day_leaves` is expected to fail.
