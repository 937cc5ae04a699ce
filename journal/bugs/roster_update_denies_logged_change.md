# A roster update denied a logged change

**Found by** an independent tester (a model). Only the message was wrong.

**Symptom.** After a shard replica had moved, `node update-roster` logged its address, found a witness with a wrong key, and printed
"nothing was changed".

**Cause.** The message came from the second of two roster changes.

**Fix.** It says "no witness was changed". The first change stays, so a faulty witness does not delay the new address of the mirror.

**Test.** The test of wrong witness keys in `tests/integration/test_deployment_changes.py` expects the new message.

**Cost.** None.
