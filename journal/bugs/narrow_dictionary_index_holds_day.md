# The 129th category held a day back

**Found by.** An independent tester (a model).

**Symptom.** A row group of two categoricals with int8 indexes was unreadable.

**Cause.** pyarrow restores the stored Arrow type, whose index is too narrow for their union.

**Fix.** pyarrow gets the footer without the stored schema. `readers/parquet_types.py` restores only the types that change a cell's meaning.
On the 262 files of `apache/parquet-testing`, less one of gigabytes, row and unit counts equal those of 0.3.0.

**Test.** `test_dictionaries_may_outgrow_their_index_type_in_one_row_group`.

**Cost.** All Parquet fixes together, in three alternating runs on a busy machine: 1,000,000 reference rows went from 0.30-0.31 s to
0.33-0.43 s, and 2,000 small files from 0.84-1.01 s to 1.18-1.34 s.
