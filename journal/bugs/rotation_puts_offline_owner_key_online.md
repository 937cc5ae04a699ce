# A rotation replaced an offline owner key with a key file

**Found by.** An independent tester (a model).

**How it showed.** `roster rotate-key owner` without `--new-key` wrote the successor of an offline key to `owner/keys/`. Later commands needed no offline
signature.

**Cause.** The command required `--new-key` only for a key in a token.

**Fix.** `replace_key`, which generates every later owner key, refuses to replace an offline one.

**Test.** `integration/test_offline_key_rotation.py`.

**Cost.** To leave an offline key on purpose, create a key in `owner/keys/` and pass it as `--new-key`.
