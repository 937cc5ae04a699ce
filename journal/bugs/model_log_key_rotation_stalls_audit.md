# A rotation of the model log's key stalled an audit

**Found by** an independent tester (a model), in the [load check](../load-check-0.4.0.md).

**How it showed.** An audit that overlapped the vendor's `roster rotate-key log`, with one witness paused, was proven only after 11 s. Version 0.3.0 took 0.7 s.

**Cause.** The auditor read the model log's head before it waited for the site's witnesses. It then required replies that the head's key had signed,
and retried for 10 s before it read another head.

**Fix.** That optimisation is undone: the head is read after the witnesses, as in 0.3.0. The script then took 0.6 and 0.7 s.
A rotation after that head [still costs the timeout](model_log_key_rotation_fails_pull.md), as in 0.3.0.

**Test.** `test_model_log_head_is_read_after_the_wait_for_witnesses`.

**Cost.** The optimisation had [saved 0.13 s of an audit](../lost-connections.md) at 80 ms. If the whole vendor is silent, the timeouts for the witnesses and the model log
follow each other again. Neither was measured again.
