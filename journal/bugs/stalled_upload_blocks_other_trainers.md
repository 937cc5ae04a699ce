# One stalled upload blocked every other trainer

**Found by.** An independent tester (a model).

**Symptom.** While one trainer was paused inside a float64 row of 33,554,432 values, no other row was read until its connection timed out after 30 s.

**Cause.** The row buffers have 12 bytes for each value, which fit one such row. All tables also shared one pool, while each request applied its own table's limit, so a narrow table waited whenever a wide one used 256 MiB.

**Fix.** Two buffers always fit, and each table has its own pool.

Two stalled float64 uploads, three of float32 or six of bfloat16 still filled a pool. So an upload that has taken 2 s now moves to a temporary file while another waits.
Ending the slowest upload was rejected: a waiting trainer may be as slow, so the two would end each other, and a fast one would starve a slow one.

**Test.** `test_stalled_upload_blocks_no_row_of_its_own_table_or_of_another`, `test_two_stalled_uploads_block_no_row` and `test_row_buffers.py`.

**Cost.** 16 bytes for each value in place of 12, for float64 rows only.
