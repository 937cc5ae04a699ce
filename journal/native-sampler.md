# A native sampler for wide queries

Version 0.7.0 kept this algorithm and its proof, and [changed its random bits](seeded-sampler.md) and the limit of 16,384 below.

The default, `"auto"`, uses it above 16,384 values in a query. Narrow queries keep OpenDP, which has had outside review: the whole guarantee rests on the sampler, and no audit can detect a defect in it.

**Problem.** OpenDP takes 11 to 19 µs for a value, or minutes for the largest plan. The first native sampler still took two thirds of a gate leader's CPU time for an adapter.

| Option | CPU time for a value | Outcome |
| --- | --- | --- |
| OpenDP 0.16, the algorithm of Canonne, Kamath and Steinke | 17-19 µs | Kept for narrow queries |
| The same algorithm in Python ([fleet-night.md](fleet-night.md)) | A third of OpenDP's | Holds the GIL |
| The same algorithm in C, `privacy/native` at `f8111ef9` | 340-430 ns at sigma 1e10 to 2^50, and 170 ns at 1 | Replaced. A third was `getentropy`, at 0.18 GB/s, and the rest a loop with an unpredictable branch for each bit |
| A geometric staircase with a bounded estimate, scalar | 29 ns, in the same run | Vectorized instead |
| **The same, vectorized by the compiler** | **14 ns**, of which ChaCha20 is 8; 19 ns with AVX2, and 38 with SSE2 | Chosen |
| A ziggurat or another table | Not built | It would halve the random bytes, but its cache lines would reveal each value's magnitude |
| The kernel's generator for every byte | 80 ns for the 23 bytes alone, at 0.28 GB/s | Rejected. Linux itself expands a key with ChaCha20, but here without vector instructions |
| AES-CTR, or OpenSSL's `RAND_bytes` | 1.7 and 2.4 GB/s, against ChaCha20's 2.5 | No faster |

All figures are from a loaded machine. The wrong guess was that AVX-512 would make the estimate nearly free: GCC 12 unpacks each 32-bit high product. The target `avx512f` was no faster than AVX2, and `x86-64-v4` is.

## Why it is exact

The code is `privacy/gaussian.py` and `privacy/_sampler.c`. The claim assumes that ChaCha20's output, under a new 256-bit key from the kernel for each call, is uniform. No byte of it is used twice.

**1. The distribution.** Let w be the power of two with t = w / sigma in (0.6, 1.2]. A proposal has four independent parts, from disjoint bits:
k, the trailing zeros of an unbounded bit string, so P(k) = 2^-(k + 1); r, uniform in [0, w); a sign; and a uniform real U in [0, 1).
Its value x is kw + r, or -(kw + r) - 1 if the sign is negative. Each integer has exactly one (k, r, sign), of probability 2^-k / 4w. It is accepted if

    U < p(x) = 2^k exp(-x^2 / (2 sigma^2) - m),    where m = the maximum over j of (0.694 j - j^2 t^2 / 2).

Because |x| >= kw and ln 2 < 0.694, p(x) <= 1. The parabola's vertex is at 0.694 / t^2 < 2, so j = 0, 1 and 2 suffice. So a proposal yields x with probability
exp(-x^2 / (2 sigma^2)) exp(-m) / 4w, which is the discrete Gaussian's weight times a constant. About 53% are accepted.
Proposals are independent, and are taken in order until the output is full, so the samples are independent. Values from 4,096 sigma are rejected, as before; their mass is below exp(-8,000,000).

**2. The exact decision,** `decide_proposal`. A proposal's 96 bits hold the first 24 bits of the string and the first 20 digits of U. Further bits are drawn only when needed, which does not change their distribution.
It compares the interval of U / 2^k with an interval around the exponential, and refines both until they are disjoint. The second interval comes from `decimal`:
the exponent is rounded outwards, `exp` is documented as correctly rounded, and each end then moves outwards by one unit in the last digit.

**3. The fast path returns the same decisions.** It computes an integer estimate q with |q - 2^29 p| < 2^9. Let T = q >> 9, and let u be U's first 20 digits. Then T - 1 < 2^20 p < T + 2.
If u <= T - 2, then 2^20 U < u + 1 < 2^20 p, and it accepts. If u >= T + 2, it rejects. It passes the other three values of u, and any k >= 24, to step 2, and resumes after that proposal.
So the estimate's error changes only which code decides.

**4. The estimate's error** is below 2^8, half of what step 3 needs. With y = |x| / w <= 24, s = t sqrt(log2(e) / 2) in (0.509, 1.02) and z = ys, p / 2 = 2^-E for E = z^2 + 1 + m log2(e) - k >= 1.

| Step | Error |
| --- | --- |
| y, truncated to 27 fractional bits; s, to 31; their product, to 26 | z is low by at most (1.02 + y / 16 + 2) 2^-27. For z <= 4, y < 8, so that is below 3.6 * 2^-27; for any z, below 4.6 * 2^-27 |
| z^2, truncated to 22 bits | Low by at most 2z times that, plus 2^-22. That is 1.9 * 2^-22 for z <= 4, and 8.1 * 2^-22 for any z |
| `bias`, rounded up to 22 bits | High by at most 2^-22, so E has no greater error than z^2's bound |
| From E to p | p ln 2 times that. For z <= 4, p <= 1 gives 169 units of 2^-29. For z > 4, k <= y < 2z, so p < 2^(2z - z^2) < 2^-8, which gives 3 |
| The polynomial for E's fraction | Below 2^7 units of 2^-30, at each of its 2^22 inputs. The shift by E's integer part halves that to 64, and truncates 1. If the estimate of E is just below 1, there is no shift, and the polynomial's error there is below 70 |

The sum is below 240. Nothing overflows 32 bits: y 2^27 and z 2^27 are below 26 * 2^27, and the estimate of E 2^22 is positive and below 660 * 2^22.

## Timing

The old sampler looped once more for each sigma of magnitude. Now each proposal costs the same instructions, with no table, and only its decision affects an address or a branch.
The number of rejections before a sample is independent of that sample. What remains is step 2. Each proposal reaches it with probability at most 3 * 2^-20, whatever its value, unless k >= 24.
A value that it accepts is more probably large than others, so an observer of that event learns about one value in 400,000, where the old loop revealed something of every value.

## Tests

`test_native_sampler.py` checks the polynomial at every input, and the estimate against float64 for 165 sigmas. For five small sigmas it runs all 2^20 values of u for each value within 6 sigma, and compares the exact count.
For 16 sigmas up to 2^50, it puts U directly below and above p, at up to 212 digits and k up to 160, against a Taylor series in integers. `test_noise.py` compares the statistics with OpenDP and the exact probabilities.

The first file detected each of 12 mutations, among them a narrower undecided range, a coefficient off by 2^-22, overlapping bit fields, a doubled zero, 0.693 for 0.694, and a fixed precision.

## Independent check

A reviewer (a model) who wrote none of the code compared the proof with it, and found no defect in the sampler or the block encoder.

| Check | Result |
| --- | --- |
| A separate implementation, with its own ChaCha20 and 113-bit floats | The same 5.0 billion samples for 12 sigmas from 1 to 2^50, and for 9,000 random sigmas and lengths. Both streams match the first two vectors of RFC 8439, A.1 |
| Those samples against the exact probabilities: histograms, low bytes, and correlations at 11 lags up to 16,384 | Each statistic was within 2.6 standard deviations |
| Nine builds: GCC 12 and Clang 23, `-O0` to `-O3`, SSE2 to AVX-512, and UBSan | No wrong decision among 238,400 proposals beside their thresholds. The encoder matched rational arithmetic at each exponent's limit |
| Two sites, seven nights and three encodings on a cluster, with ten leaders killed during a release | Standard deviations were 0.996 to 1.002 sigma, and no two payloads correlated. Every retry returned the same index and digest, and was charged once. No unlogged payload reached a shard, and no disk had the sampled totals or noise |
| 38 million values from threads and forked processes | One repeated value, where 0.27 are expected |

The ChaCha20 key is freed without being overwritten, and determines all the noise of its call. The threat model states that keys are not erased.
