# Merging adapters: wide updates, optimizers and tensor names

## Wide updates

The target was a week of 340 sites with a million values a night (2.4 billion values) in 20 s and 2 GiB. The merge read only int64, held whole rows, wrote each site's
sum to `TMPDIR` twice, and built Python lists of every statistic. Now every pass works on tiles, and threads divide rows or columns but never a sum.

Arithmetic alone, for 34 sites, 7 nights and a million int8 values. These are single runs on 32 cores with a load average near 30, so trust only large ratios.

| Design | One core | Eight threads |
| --- | --- | --- |
| NumPy tiles, with norms by `np.subtract.reduce` (2b9ec0e4) | 5.3 s | 12.0 s |
| The same, with tiles of 8 MiB instead of 2 | | 7.8 s |
| The same, with tiles of 256 KiB | 6.4 s | 24.6 s |
| A C loop that reads, decodes and sums payloads | 2.8 s | 1.3 s |

- Threads made NumPy slower, and more so with smaller tiles, which points to the interpreter lock that each call hands over. Raising malloc's thresholds changed little.
- `np.add.accumulate` takes 4.4 ns a value. `np.subtract.reduce` is sequential too, takes 1.0 ns, and gives the same bits after a negation.
- With the C loop, sites' sums are recomputed in each of five passes. Storing them would take eight times the space of weekly int8 payloads. On 340 sites of 50,000 int64 values, 1.7 s replaced 0.4.0's 5.2 s, with equal digests.
- Forked workers would have needed no C, but forking is unsafe in a caller that has threads. That was not built.

`python -m benchmarks.weekly_merge --sites 340 --values 1000000 --encoding int8` then took 13.1 s and 54 CPU seconds, beside 10.9 s for one process that only fetches and hashes.
The merge peaked at 210 MiB, and the largest of its six readers at 171 MiB. At 16,777,215 values and four sites, the arithmetic peaks at 736 MiB, 994 with momentum and 1,508 with Adam.
A float32 state would save much of the difference, but would no longer match `torch.optim` in float64.

Rounding can lengthen a vector. With little noise, a site whose units all point one way at the clip norm would be absurd: 1,007 becomes 1,008 in int8.
The bound therefore has a factor for each encoding. It is exactly 1 for int64, so no algorithm number changed.

## Reading payload files

`python -m benchmarks.weekly_merge --rank 8` merges 2.6 GB, with a roofline of 2.4 s on the five cores that the operator and the shard shared.
The machine's load doubled CPU times: one unchanged dry run took between 17 and 69 s.

| Change | Gain |
| --- | --- |
| A download keeps its window across files, so nine chunks take three requests, not nine. Each request is a majority read at the shard | The nodes' CPU time fell from 47 and 59 s to 21 and 31 s, in alternating runs |
| With that, the sums are also compiled for AVX2. This was not timed by itself | The operator's fell from 62 and 74 s to 40 and 42 s, and the dry run from 54 and 69 s to 24 and 25 s |
| The number of readers follows the size of the sites' plans too | Not timed against one reader. Ten sites of 4,190,208 int16 values merged with Adam in 13 s, and verified in 6.6 s |

Dry runs with the default recipe, Adam, and algorithms 1 and 3 gave the earlier bytes, in 20 to 22 s and 380 MiB, or 717 MiB with algorithm 3. A merge with momentum took 23.6 s, and its `model verify` 22.5 s.
Each byte is still hashed three times, and each value decoded six times.

## Where the optimizer's settings live

| Place | Outcome |
| --- | --- |
| The manifest | Released auditors reject a sixth recipe field |
| The merge report | No digest covers it, and `model recover` loses it |
| The model's metadata | Chosen. `model_sha256` covers the settings and the state's digest, so a revert and a pin cover them too |

`model list` would have to download every model to show them, so the version's record has a copy. `model verify` recomputes from that copy, and so checks it.
Adam's bias correction multiplies repeatedly, because `pow` differs between C libraries.

## Where tensor names live

Copying names from the releases' plans into the model would show one customer's names to all others, and let a site take over a query's name.
So only `model init` and `model publish` record names, from the vendor's plan. A site resolves a name by its own plan first. The operator asks the shards for the sites' plans
when the metadata does not name every definition, since sites that changed a clip norm would otherwise leave it pulling the abandoned tensor.

## A full model

Excluding updates as `model-full` lost them for good with exit code 0. It is now an error that names the sites. One site's wide plan can therefore stop a merge until the operator passes
`--exclude-site`; deferring that site would also have exited with 0 when the whole fleet's adapter does not fit. A logged version with that reason is recomputed under 32 MiB, and any other under no limit.

## Checked once, outside the test suite

peft 0.22 loaded a pulled adapter of 74 tensors and 1,013,760 values with no warning, equal to the published one. An auditor of 0.4.0 audited and pulled after an Adam merge and a
publish with tensor names, on a cluster that 0.4.0 had created. An operator of 0.4.0 cannot list versions after the first merge with an optimizer.
