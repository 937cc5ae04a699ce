# A leaked vendor key locked a site out of the model log

**Found by** an independent tester (a model).

**How it showed.** A second enrolment of the site's origin, on another shard, revoked the real auditor's key. That outlasted the vendor key's rotation.

**Cause.** The model log took a chain with another trust anchor for a branch of the site, and kept its revocations after its enrolment was dropped.

**Fix.** No shard overrules the first enrolment that the model log has stored, or the link 0 that it has merged. Revocations count only under the same anchor, and a stored chain only while its enrolment is admitted.

**Test.** `test_other_enrolment_of_an_origin_revokes_none_of_its_keys`.

**Cost.** None in formats. A thief's chain that arrives before any merge or revocation of the site holds the origin until that merge, or the vendor key's rotation.
