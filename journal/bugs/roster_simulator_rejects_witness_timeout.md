# The roster simulator failed a shard whose witness query timed out

**Found by.** The `rosters` simulator, seeds 10000627 and 10002391. The error was in the simulator.

**How it showed.** `ADD_ROSTER` raised `ConflictError`, with "too few witnesses of its predecessor have answered".

**Cause.** A shard replica was paused for longer than the 2 s timeout of its witness query, so it rightly stored no link. A replica's key gets
that refusal as a conflict, which makes a gate send the links with its entries or retry. The simulator allowed only `UnavailableError`.

**Fix.** The simulator's client treats that one message as unavailability. A denial by the witnesses, or any other conflict, still fails the seed.

**Test.** Both seeds pass, and `test_shard.py` still requires over 20 early revocations in 20 seeds.

**Cost.** None.
