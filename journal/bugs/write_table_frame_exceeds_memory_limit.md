# One frame of `write_table` exceeded the memory limit

**Found by.** An independent tester (a model).

**Symptom.** 1,526 MiB from a table of 2.4 MiB.

**Cause.** Frames were sized before dictionaries were decoded, and read whole.

**Fix.** The writer estimates the decoded size. The reader verifies a frame above 32 MiB in pieces, and then reads only the plan's columns,
which also covers stored parts. The peak is 158 MiB.

**Test.** `test_frames_of_a_dictionary_column_have_the_usual_size` and `test_large_frame_is_verified_and_read_in_pieces`.

**Cost.** Such a frame is read twice. The format is unchanged.
