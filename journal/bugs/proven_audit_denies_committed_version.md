# A proven audit denied a committed version

**Found by.** An independent tester (a model).

**How it showed.** While a committed version waited for its mirror, a proven audit showed its releases as `withdrawn` or `not-merged`, at a time after that version's `logged_at`.

**Cause.** The head named only the last witnessed checkpoint, whose cosignatures the witnesses renew.

**Fix.** A linearizable head has `may_omit_version` while a committed version is unwitnessed, the log is halted, or its mirror is unchecked. The audit waits for that to end, and is otherwise incomplete, with the usage `unknown`.
Refusing the head would have corrected auditors of 0.5.0 too, but would have stopped every pull and the override of the model log's witnesses.

**Test.** `simulation/test_pending_versions.py`.

**Cost.** One header and one optional field. An audit during a merge waits for the version, up to its timeout. Auditors of 0.5.0 keep the wrong report.
