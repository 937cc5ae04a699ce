# A gate sent erased chunks after the erasure was confirmed

**Found by.** An independent tester (a model), with `tests/faults/test_store_history.py` at larger files and longer faults.

**How it showed.** The history had a chunk that left through a follower 3.3 s after `policy erase` had returned. Its first attempt had been waiting for the vendor since before the command.

**Cause.** The gate checked for an erasure before each range. The call for that range then repeated it at other replicas and through relays, for up to a minute.

**Fix.** A change of the erasure policy that matches a file in flight cancels the upload.

**Test.** `test_call_that_is_in_flight_repeats_no_chunk_after_its_erasure`.

**Cost.** The other files in flight resume after a probe. A replica that is paused between its check and its write can still send one request.
