# A damaged download of the marker changed the base version

**Found by.** An independent tester (a model), as a lead that a test then reproduced.

**How it showed.** One flipped bit in a store's reply gave a release the base version 3 in place of 2.

**Cause.** No checksum covers the marker.

**Fix.** A marker in a store is downloaded twice, and the copies are compared.

**Test.** `test_base_version_of_the_marker`.

**Cost.** One more request for each read of a marker that is not empty.
