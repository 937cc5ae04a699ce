# A false `--disk-destroyed` left two nodes with one key

**Found by.** An independent tester (a model).

**How it showed.** A witness was moved as destroyed while its machine was only down. The machine returned, and both copies ran. A replica's peers
likewise accepted links from its old copy.

**Cause.** A move keeps the signing key, so that no site's roster changes. The command can check only that the old address accepts no connection, which a machine that is down and one that is destroyed have in common.

**Fix.** A move replaces the TLS key, so that key identifies a copy, and the command records it in `destroyed-copies`. A replica's peers refuse links with it. A witness's new copy
gives its peers a token for it, and the old copy stops for good once it receives that token. A peer cannot forge one.

A copy whose peers were unreachable at its start could still catch up from them, and sign, before its next exchange. A catch-up now includes an exchange with each peer that has
answered none. That costs one round trip, and [its failure is ignored](blocked_token_exchange_stops_catch_up.md).
An independent tester (a model) showed the remaining case: with a shard replica down, a rebooted copy catches up only on its first request, and cosigns if its peers got the token since its last exchange.
An exchange in every catch-up was not built, because two round trips would then always have to fit the 5 s timeout.
The tester agreed that `run_old_copy` with its optional `setup_code` leaves the earlier tests as strict as before.

Two designs were rejected without being built. A new signing key needs every owner's consent, and is `vendor replace-witness`. A higher certificate serial means
a replacement to the roster and to releasers, and an unfinished replacement relies on the former copy's links.

**Still open.** An old witness runs until it reaches a peer that has the token, and signs meanwhile if it was only paused, cut off or restarted without a reboot. Until then its inputs equal those of a witness that was never moved and whose peers are
unreachable. Only a lease from the peers would stop it, and that would also stop a healthy witness that its gates can still reach. Anyone can displace the peers' tokens,
and 0.3.0 ignores them. A replica is refused only by peers that were restarted with the file, and not if another authority issued its certificate, because its new copy may keep the TLS key.
[A key that the administrator's directory lacks](restored_move_fences_wrong_copy.md) is not fenced.

**Test.** `tests/integration/test_unfenced_move.py`. `test_old_copy_of_a_witness_that_reaches_no_peer_does_not_start` is expected to fail.
The fault injector does not count the new periodic request as a step, so the crash tests keep exactly their former steps.

**Cost.** A new endpoint. A witness sends each peer one small request a minute, or one an hour if it is a site's own, and more in the time after its start.

An independent tester (a model) agreed that the crash tests keep every former step, and that a blocked network still blocks the new request. The former expected failure
demanded a new signing key; its replacements test the promise itself, on running processes.

**Review of the version header.** An independent tester (a model) accepted the header of `destroyed-copies`. No release wrote the file without it, so no migration is needed, and every reader and writer
uses `transport/retirement_code.py`. `node move` read an empty file, and one with a byte-order mark and CRLF. Without the header, or with version 2, it and a replica exited with 2 and kept the file, and
the move finished when it was repeated without the file. The changed test still requires exactly two codes. One older defect showed: a file in UTF-16 gave exit code 70. It now gives 2 and names the file
(`test_destroyed_codes_in_another_encoding_are_refused`).

**Since 0.5.0,** [another rule](../directory-is-no-authority.md) applies, and the expected failure is gone.
