# A proxy's error page prevented relaying

**Found by.** An independent tester (a model).

**Symptom.** The leader's proxy answered 503, and no follower relayed, although 502 caused that.

**Cause.** A witness's reply is unsigned, and a 503, a 403 or 404, or a page with status 200 counted as the witness's own refusal.

**Fix.** Any error without egressgate's error body, and any 200 without a valid cosignature, now counts as a broken path. A witness's own 503 still
causes no relay.

**Test.** `test_page_of_the_leaders_proxy_causes_a_relay`.

**Cost.** A 503 from a standard witness or from a balancer is now also tried through the followers. Not measured.
