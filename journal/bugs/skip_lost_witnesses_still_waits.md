# `--skip-lost-witnesses` still waits for hung witnesses

**Found by.** An independent tester (a model).

**How it showed.** Two of four witnesses accepted connections without answering. Each `gate recover --skip-lost-witnesses` timed out, so no override could follow.

**Cause.** A recovery calls the witnesses about twenty times in sequence, partly through the leader's running round. Each call to a server that accepts connections lasts 60 s.

**Fix.** While a request runs that must work without the quorum, `WitnessTimeouts` ends every call to witnesses after 5 s, running ones too. If only witnesses remain that were silent for a whole call in the last minute,
it ends after 0.5 s. That applies to a recovery with the option, to the model log's refill, to an override, to a change of the witnesses' URLs, and to the check of a new quorum.

**Test.** The tests of skipped witnesses and of an override in `tests/simulation/test_hung_servers.py` fail without the fix. The tester's script took 9 s.

**Cost.** During those requests, a witness that needs over 5 s counts as down, for releases too.
