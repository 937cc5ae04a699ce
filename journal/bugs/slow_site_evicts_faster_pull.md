# One site's slow pulls abort another site's pull

**Found by** an independent tester (a model).

**How it showed.** With one model log replica down, a site pulled 20 versions of 30 MiB at 0.8 Mbit/s each, and repeated failed pulls. Another site's pull at 8 Mbit/s
lost its connections and exited with 75. Beside six slow pulls it took 33 s. With three replicas and 26 slow pulls, it finished after receiving 37 MiB. On 0.3.0 it times out after 10 s.

**Cause.** Beyond 256 MiB of unsent replies, a server [closes the newest](concurrent_pulls_never_finish.md), whatever its site or rate. So each retry of the slow site can close the other site's reply.

**What failed.** Closing the reply with the oldest progress among the newer half let the pull finish in only one of two runs, probably because send buffers hide progress.
It also lengthened the earlier bug's 30 downloads from 247 to 326 s.

**Fix.** The router tells the connection which key signed the request. Unless a reply has stalled, a server closes the newest one of the key that has the most.
With one reply for each key, that is the earlier rule. The other site's pull took 33 s and received the model once.

**Test.** `test_retries_of_slow_replies_do_not_evict_a_newer_fast_one`, whose replies now have signers, and `test_server_evicts_a_reply_of_the_signer_that_has_the_most`.

**Cost.** Up to two more calls for each request; not measured. A site has a share for each of its keys, and all unsigned requests have one together.

**Review.** An independent tester (a model) agreed that `test_retries_of_slow_replies_do_not_evict_a_newer_fast_one` is as strict as before: only the signers are new.
