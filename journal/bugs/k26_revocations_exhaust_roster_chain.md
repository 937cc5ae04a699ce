# After 255 roster changes nothing could be revoked

**Found by.** An independent tester (a model).

**How it showed.** After 255 revocations, a further one, a rotation and a successor were all refused.

**Cause.** Every change is one link of a chain, which each request carries whole and which every verifier limits to 256 links.

**Fix.** Verifiers accept 1,024 links, within the 2 MiB that a request already allowed for its chain, so a site can cost a service no more
bytes than before. The gate refuses a link that would not fit, and reserves the last sixteenth for successors and overrides.

Version 0.3.0 refuses a longer chain, which would stop the site. So the 257th link needs a replicated feature, a new endpoint that older
commands never call, and the owner's probe of every witness, shard replica and model log replica. Later links probe only new URLs. A
successor needs only the feature, since its gate is halted anyway. The model log keeps 256 links, because auditors of 0.3.0 read its chain.

A real cluster took 845 changes, then released, started a successor, merged, and refilled an emptied gate. Its audit first took 193 s,
because reading each snapshot's chain from the newest evicted every cached prefix. Without that it took 5 s.

**Left open, until [rosters got their own request](../roster-delivery.md).** The chain is finite: about 845 changes with four witnesses, and 255 for the model log. Removing the limit needs requests
that carry only a suffix, and verifiers that keep no whole chain. That was not attempted.

**Test.** `unit/ledger/test_chain_length.py`, `unit/gate/test_long_chains.py`, which has the expected failure, and
`test_first_long_chain_needs_every_service_to_confirm_it`.

**Cost.** Two endpoints. The 256th change needs a reply from every service. Releasers, auditors and mergers of 0.3.0 cannot read such a site.

**Review.** An independent tester (a model) ran 0.3.0 against a site with 259 links. Its merger deferred only that site. Its `vendor propose`
exited with 1, its `policy pause` exited with 75 and stopped nothing, and its audit was `violated`. After a chain had grown to its limit, a witness
had 274 MiB resident (90 MiB after a restart), a shard replica 79 MiB and a model log replica 71 MiB, and a release took 0.6 s.
