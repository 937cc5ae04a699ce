# Pages of the manual disagreed, and two outputs were unclear

**Found by.** Independent testers (models), who listed the promises of 0.5.0 and followed the manual as newcomers.

**How it showed.** In 45 places, one page stated a rule without the condition that another gave. The README said that Security lists every limit, and it did not. The workflow of models lacked three steps.
During a rollout, the text of `stats export` had two rows with one name. A scheduler whose prefix had no object yet said that it "is not a directory".

**Cause.** Each rule was described on several pages, and changed on one.

**Fix.** Each page now states the condition or links to it, and Security has the missing limits. No promise P1 to P7 changed. `stats export` adds the definition's digest to an ambiguous name, and the error names the empty prefix.

| Places | Result |
| --- | --- |
| 36 | Corrected |
| A week beside its days, an unknown delivery time, a lower epsilon beside a pending delta, the owner's machine in the allow-list, the sync of journal records | Earlier fixes of 0.6.0 had resolved them |
| A withdrawal's range past today | No conflict: it covers the days up to its entry's date |
| `usage-retention` is only a warning | It stays one, because a merge goes by the shard's date and an audit by the gate's. Security says so |
| A releaser forgets a stop under systemd | Refuted by reading: the unit makes `releaser/tls/` writable |
| Audits of 0.4.0 after an erasure | The changelog links to that exception |

**Test.** `test_definitions_with_one_name_have_their_digests` and `test_root_without_objects_is_reported_as_empty` fail without their fixes. Only the manual's links are tested.

**Cost.** The manual grows by about 740 words.

## The allow-list behind a proxy

`site doctor` listed the site's own witness under "through the proxy", although `direct_hosts` bypasses the proxy for it. Such rules now have their own table, and `bypasses_proxy` in JSON.
`test_direct_hosts_are_not_listed_for_the_proxy` fails without the fix.

**Review.** An independent tester (a model) agrees: `test_printed_interval_is_a_close_cover_of_the_exact_one` keeps its inputs and assertions, and only its set-up moved into a helper.
