# A recovery cannot probe a standard witness after a key rotation

**Found by.** An independent tester (a model).

**How it showed.** A site with a mandatory litewitness had rotated its log key, and its gate and shard lost their disks. Although every witness ran, each `gate recover` exited with 75 and
"the log has no checkpoint to offer to this standard witness". `--skip-lost-witnesses` starts a successor, but then advises a needless override.

**Cause.** A standard witness reveals its size only in reply to a signed checkpoint. `_build_probe_note` in `signedlog/refill.py` has none if the keys of the emptied log's own roster are retired,
or if the selected chain has a later generation.

**Still open.** No fix was tried. The proposed one: probe with a checkpoint that an egressgate witness reported or that the owner's archive holds, or sign the probe with only the newest log key.

**Test.** `tests/open_bugs/scripts/recovery_cannot_probe_standard_witness.py` is expected to fail.
