# Another program's key file blocked signing

**Found by** an independent tester (a model). 0.3.0 has it too.

**Symptom.** With a TLS key named `client.key` in `key_directory`, every signed command exited with 2. With the name `tls.key`, they worked.

**Cause.** The search for the key stopped at the first file that it could not parse.

**Fix.** It reports such files only if no other has the key, because one of them may be the damaged key. An invalid `*.pkcs11` file remains
an error, so that a key file never signs in place of a token.

**Test.** `tests/unit/owner/test_signer.py`.

**Cost.** None.

**An offline key.** Beside such a file, commands still exited with 2 and wrote no statement to sign. Now only an invalid `owner-*.key` raises.
Any other invalid `*.key` gets a warning, and the command asks for a signature. Test: `test_key_is_offline_beside_the_key_file_of_another_program`.
