# Noise as a function of a seed

**Problem.** An LLM's adapter has 41,943,040 values. The leader must noise them in any order as they arrive, and a customer must later be able to compute the same noise from a recorded seed.
The [native sampler](native-sampler.md) allowed neither: it took the further bits of an undecided proposal from the proposals' own stream, so its output depended on its batch size.

**Decision.** The algorithm and its proof stay. Only the source of its bits changes, as [the protocol](../docs/protocol.md#noise) specifies.

| Question | Rejected | Why | Chosen |
| --- | --- | --- | --- |
| Further bits | The next bytes of the stream | The output would depend on which proposals a fast path leaves undecided, so no implementation could tighten its estimate | One stream for each proposal. The result is then defined by an inequality between real numbers |
| The unit of random access | One value | Rejection makes a value's offset in the stream unknown | A block of 65,536 values, which is 512 KiB of totals and a whole number of encoding blocks |
| The proposal | 8 bytes, with the offset's low bits drawn after acceptance | It saves a sixth of the bytes, and needs a new proof | 12 bytes, as before |
| The cipher | ChaCha20, as before | OpenSSL gives 4.4 GB/s, and a value needs 22.6 bytes, so the cipher alone would allow 195 million values a second | AES-256-CTR |
| Who computes it | Only OpenSSL | 6.7 GB/s, which allows 297 million before any decision. Its GCM code reaches 9.1 | OpenSSL on any processor, and a fused kernel with AVX-512 and VAES |

## Speed

Millions of values for each CPU second at sigma 4.5e10, as medians of seven alternating runs on a loaded machine.

| Code | Rate |
| --- | --- |
| OpenSSL's cipher, and the compiler's vectorization | 76 |
| The fused kernel alone | 190 |
| The same with its exact decisions, which is the product | 158 |
| A prototype with a simpler layout of proposals, a little-endian counter, and no exact decisions | 228 |

The wrong guess was that the exact path costs nothing. It decides 0.35 proposals in a block, but each takes about 0.2 ms in `decimal` and `Fraction`, which is a sixth of the time.
Deciding four groups before any branch gained nothing, and `-fschedule-insns` 5%, so neither was kept. The noise runs beside the upload of the totals, which takes several times longer.

## OpenDP

`"auto"` used OpenDP up to 16,384 values, whose 0.3 s [noise in advance](noise-in-advance.md) hid. Without that, 40 such queries would add 12 CPU seconds to a release.
The limit is now 256 values, so counts, sums and ordinary histograms keep the sampler with outside review, and the default plan size costs at most 0.2 s.

## Tests

`test_native_sampler.py` follows the protocol's text in plain Python, with AES in ECB mode, for blocks that need further words, and compares both kernels with it.
It also compares the kernels' decisions for rare proposals, and pins a digest of 144 blocks, because a replay of an old release must never change.

Of 1,048,576,000 samples from 25 seeds, 66,540 lay beyond 4 sigma, 633 beyond 5 and 4 beyond 6. The expected counts are 66,419, 601 and 2.1.

## Independent check

An independent tester (a model) wrote `tests/history/noise.py` from the protocol's text, before reading the code. Both kernels give its samples and payloads, also after proposals that need further words.

| Check, with fresh seeds | Result |
| --- | --- |
| Frequencies for 8 sigmas from 1 to 2^49, with 134 million samples each from the VAES kernel and 34 million from the other | The 16 chi-square statistics lie from -2.1 to 1.5 standard deviations |
| Their samples beyond 4.5 sigma | 7,526, where 7,481 were expected |
| The low 10 bits, for the two large sigmas | From -1.5 to 1.0 standard deviations |
| The correlations of all pairs of 512 blocks of one seed, and of block 0 of 512 seeds, for values and for squares | Their standard deviations are 0.997 to 1.001 of the expected one. The largest of 523,264 is 5.1 |
| Equal pairs among 4 million samples, for the same two sets | 57 and 44, where 55 were expected |
