# A passing read error made the gate log a payload as lost

**Found by.** An independent tester (a model).

**How it showed.** One gate replica had the last copy of a logged payload, and one page of it gave EIO for 15 s. The release became `lost` for good, although the file was intact afterwards.

**Cause.** The directory returned zeros for an unreadable page. The store took them for damage, and answered that it lacked the chunk.

**Fix.** A read has three outcomes: the chunk, its absence, and `UnreadableFileError`. An unreadable file becomes partial, so that a peer's copy can replace the page, but its unreadable chunks are read again at each search.
No search ends while any source, or the leader itself, has such a chunk. The error names the member and the file. Deleting that file, or emptying the replica, lets the gate log the loss.

Raft goes on without a file that no member can read. The first idea was to answer like a silent member, but then no follower could append the entry, and `policy pause` would have waited for the bad page. That wait protects nothing, since no follower can get the file meanwhile.

The same mistake was in three more places:

- A shard's last copy. A shard replica now also completes its own partial file once the error has passed.
- A shard deletes the partial files of lost payloads, and a read error made a whole one partial.
- A search ended at whichever chunk a source denied first. So chunks that were spread over a gate and a shard replica were never joined, and a shard denied a chunk that its peer had.
  Each source must now deny the same chunk, the first missing one.

A file with no readable page no longer counts as a failed device, which also ends `unreadable_payload_file_stops_replica`.

**Test.** `tests/simulation/test_unknown_files.py` puts the last copy on each gate and shard replica, in each state: silent, unreadable and replaying. `system/unknown_schedule.py` does that under random faults. At 0.5.0, each of four batches of five seeds logged a needless loss.

**Cost.** A file that no member has costs one more request for each search. A peer of 0.5.0 treats the new answer as silence, and waits.

**Review.** An independent reviewer (a model) found the simulated directory, which now raises for an unreadable page as the real one does, as strict as before.
