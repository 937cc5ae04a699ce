# The refill of a large version deposed each leader in turn

**Found by** an independent tester (a model).

**How it showed.** `model recover` of two versions of 65,536 sites took 34.5 s, and the emptied log reached term 12.

**Cause.** The leader validated each refilled version on its event loop. Its followers took it for hung, and the next leader started that version again.

**Fix.** It validates a version in a worker, as for a submission. The recovery then took 20 s, and reached term 6. Each is one run on a busy machine.
The remaining elections were not traced; [a submission of that size](../overload-leads.md) has some too.

**Test.** `test_refill_validates_a_version_outside_the_event_loop`.

**Cost.** None known.
