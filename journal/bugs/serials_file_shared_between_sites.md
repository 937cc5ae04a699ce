# One site's replacement revoked another site's replica

**Found by.** An independent tester (a model).

**How it showed.** Two releasers had their `ca_file` in one directory. After a replacement at one site, the other refused its own replica.

**Cause.** `replica-serials.json` named no log.

**Fix.** The file names its origin, and any other log uses a file with a digest in its name. Renaming the file for everyone would break the
documented copy. A file of 0.3.0 applies to every site until a verified roster has those serials, and then gets that origin if it is writable.

**Test.** `test_replacement_revokes_no_replica_of_another_site_in_the_same_directory` and the next test in `unit/transport/test_vouching.py`.

**Cost.** One field, which 0.3.0 ignores. Copying one site's file over another's makes that site learn its serials again.
