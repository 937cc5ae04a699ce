# A leader of 0.3.0 rejected an upgraded follower's progress notices

**Found by.** An independent tester (a model).

**Symptom.** Such a leader with a broken path never delivered 512 KiB at 1 Mbit/s, because each call ended after 5 s.

**Cause.** `relay-progress/1` embedded the internal tuple `RequestProgress`, which had gained two fields.

**Fix.** The notice declares its own tuple of five fields. The new values follow it, where 0.3.0 ignores them. The script delivers in 10.5 s.

**Test.** `test_leader_of_0_3_0_decodes_the_progress_of_a_relayed_upload`.

**Cost.** Two optional fields in the notice.
