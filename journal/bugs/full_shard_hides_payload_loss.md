# A shard without space never answered that it lacks a file

**Found by.** A developer (a model), from an open lead. The test reproduced it.

**How it showed.** No replica had space for a missing payload file. Each answered a read of that file with 503, so a gate that had lost the file could not log the loss, and no receipt passed the entry.

**Cause.** A replica asked its peers only by copying the file, and refused to start a copy that did not fit.

**Fix.** Such a replica asks its peers for each requested chunk, and stores nothing. It returns the chunks, or answers that every replica lacks one.

**Test.** `unit/shard/test_payload_files.py`: `test_replicas_without_space_answer_that_they_lack_a_chunk_and_serve_the_others`. It failed without the fix.

**Cost.** A read at a full replica takes one round trip to a peer for each chunk. It used to move to another replica.
