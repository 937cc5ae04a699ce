# Superseded rows left from inside a table

**Found by.** An independent tester (a model).

**How it showed.** A partition of a table from pypaimon 2.1 gave 4 rows for 2. A file of a Hive transactional table was read if it was itself the
argument, and so was any table whose metadata the credentials did not cover.

**Cause.** Paimon was recognised only by its manifests, a named file's path was not checked, and a denial passed the check.

**Fix.** Paimon's `bucket-N/PREFIX-UUID-N` and Hive's `delta_` and `base_` directories are recognised in any path, which needs no permission. A date,
as in `base_20270210`, is no write ID. After a denial, the names that Iceberg's `OutputFileFactory` and Hudi's `FSUtils` give data files are refused.
Without a denial they are not, because a user may copy a table's current files. Lance needed no fix: its rows are in `.lance` files, which have
an unknown format. No path in a table from pylance 15 was read.

**Still open.** Delta Lake and Spark streaming write Spark's usual part names. With credentials for one partition, every reply is the same as for a plain
export, which must leave. That also holds for an Iceberg writer with other names. A named file from before a Hive table became transactional
is recognised, by the directories beside it, only if it has a name of Hive's, such as `000000_0`.

**Test.** `test_data_file_of_a_table_is_refused_by_its_path` and `test_data_file_of_a_table_is_refused_if_the_table_check_is_forbidden`, whose Delta
Lake case is expected to fail. They replace an expected failure that put `day/a.csv` beside a manifest, which is the layout of none of these formats.
An independent tester (a model) agreed that the replacement is as strict for the real layouts, and keeps the Delta Lake case.
`test_named_file_from_before_a_hive_table_became_transactional_is_refused` is expected to fail for a name that is not Hive's.

**Cost.** One listing of the directory of a named file such as `000000_0`, whose failure refuses the file, unless it is a denial.
Copies of Iceberg or Hudi files need other names under credentials that are limited to a prefix. Hive write IDs from 20 million
are no longer recognised.
