# An independent check of the bulk path

A tester (a model) that wrote none of [the transfer](uplink.md) or [the shard's changes](shard-cost.md) checked them on one loaded machine, with one site.

## Bugs

Each has a test that failed before its fix.

| Bug | Fix |
| --- | --- |
| An upload that waited 0.5 s for admission got its response's head before its body was read, and nginx then stops sending. With the shipped configuration, CUBIC and an MTU of 1,500, none of 8 such ranges of 768 KiB arrived. Loopback's larger socket buffers hid it, and HAProxy is not affected | Only a request with the hop-by-hop option `egressgate-duplex` gets early heartbeats. Any other that asks for heartbeats is read after 0.5 s, and waits in the request queue |
| A sender's timeout cancelled a peer's write of forwarded chunks, but not its thread. The file's lock was released early, and a failed sync did not stop the replica. The simulator never cancels that handler | The write is shielded |

Behind nginx, a long burst is thus bounded by the queue's 256 MiB, not by the admission's 16 MiB. Sending no heartbeats would instead make clients hedge during an overload.
A header from nginx would miss existing configurations, which are never rewritten.

## What passed

| Check | Result |
| --- | --- |
| An echo server on the TLS transport, with a request of two records split at 17,099 offsets | Every reply was equal to its request |
| 24 concurrent clients with 1,626 requests: random splits, slow readers, resets, half-closes and unread replies | No stall and no foreign byte. No connection or buffered byte remained |
| 34 faults during uploads of 4 MiB: a shard replica killed, paused, emptied or without power, two paused, or the leader killed | At each receipt, a majority had the file with its digest. The longest delay was 6.4 s. The 17 faults of one run also passed the history checker and the journal's verifier |
| An absent or forbidden congestion control, as an unprivileged user | The socket keeps its algorithm, and gets its pacing rate |
| TLS 1.2 | Refused at once, without an alert |
| Full shard disks, the tests with nginx 1.22 and HAProxy 2.6, and sites on 0.4.0 | Passed |
| [The load with files](payload-files-check.md#load), before and after the fixes | No violation |
