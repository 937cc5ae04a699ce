# One window under two query names

A release's key is its window and its query's *name*, but releases are added by *definition*. After a rename, or with two queries that differ only in
name, `stats export` gave 19,993 for 10,000. The model had the same fault: that site's window entered the step twice.

| Option | Why not |
| --- | --- |
| Refuse the second release in the ledger | Stored logs have such releases, and gates of 0.2.0 still make them |
| Exclude it, with a new reason | Auditors and model log replicas of 0.2.0 reject a usage record with an unknown reason. Old versions would still export wrong totals |
| Average the two by inverse variance | It lowers the noise, but across versions it needs every earlier payload |

The export instead keeps one release for each site, window and definition. It chooses by sigma and position, never by value, so the total stays
unbiased. Across versions it remembers one bit for each site and window. The manifest's statistics digest still covers every listed release, so
stored versions verify unchanged.

The model's arithmetic did change, which needs a new algorithm number. Making 3 the default would stop `model verify` of 0.2.0 at every new version, so a
merge records it only when an update is repeated. An update that is repeated in a *later* version takes a second step, like a second epoch.
