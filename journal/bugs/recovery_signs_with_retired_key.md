# `gate recover` signed with a retired key

**Found by.** An independent tester (a model).

**How it showed.** After a key rotation that the shard had missed, and the loss of the gate's disks, the command exited with 2, "is not a current key".

**Cause.** The shard refused the current key under the emptied gate's bootstrap roster, and the keyring applied that refusal to the archived chain too.

**Fix.** Refusals are kept by the key that the request's roster names.

**Test.** `tests/unit/gate/test_key_check.py`: `test_refusal_under_an_outdated_roster_does_not_disable_the_current_key`.

**Cost.** None.
