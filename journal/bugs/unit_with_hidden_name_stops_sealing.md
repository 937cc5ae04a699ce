# A unit's directory named `_x` or `x.tmp` stopped sealing

**Found by** an independent tester (a model).

**How it showed.** An exporter that names directories or files after units could not seal a day with such a unit, so one cell held the day back.

**Cause.** A hidden or temporary name was always taken for a staging directory's.

**Fix.** Such a name is accepted if the first row of each file under it has it as a cell. A column's name does not count. Sealing has no plan, so any column does.
Sealing every such file and letting the releaser judge was rejected: a releaser of 0.5.0 would sum the staged copies.

**Test.** `test_unit_with_a_hidden_or_temporary_name_does_not_stop_sealing`, and the test that follows it.

**Cost.** Each such file is opened once more. A name that the exporter derives from a cell in another way still needs `--files-from`.
