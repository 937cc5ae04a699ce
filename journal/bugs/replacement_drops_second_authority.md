# A replacement never joined if `ca_file` had two authorities

**Found by.** An independent tester (a model).

**How it showed.** A site had appended its own authority to each `ca.pem`, and used its certificates. `roster replace-replica` exited with 0,
and the new replica did not connect to its peers.

**Cause.** The authority counted as external only if `ca_file` lacked the built-in one, so the replica trusted only the latter.

**Fix.** It also counts as external if another authority issued the administrator's certificate. Copying `ca_file` in every case was rejected,
because it could make a replica trust an authority that only the administrator trusts.

**Test.** `test_replacement_trusts_the_authority_of_the_owner`.

**Cost.** None.
