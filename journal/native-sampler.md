# A native sampler for wide queries

It was first off by default. The default is now `"auto"`, which uses it above 16,384 values in a query, because OpenDP would need minutes for the largest plan.

**Problem.** OpenDP takes 11 to 19 µs for a value, so the largest plan, 1,048,576 values, cost its leader 27 s of CPU time, and nearly
nothing else showed in the profile. Threads shorten the wait, but a gate on two cores has none to spare.

| Option | CPU time for a value | Outcome |
| --- | --- | --- |
| OpenDP 0.16 | 17-19 µs on a loaded machine | The default: a security team already knows it |
| The same algorithm in Python ([fleet-night.md](fleet-night.md)) | A third of OpenDP's | Holds the GIL, and misses the target of 20 times |
| The same algorithm in C, `privacy/native` | 0.34-0.39 µs in the same run, for sigma from 4.5e10 to 7.6e14; 0.19 µs at sigma 1 | Chosen: 47 to 57 times faster |
| Karney's algorithm, or a table | Not built | A reviewer would have to learn a second algorithm; a table is not exact, and sigma reaches 2^50 |

**Why it is off.** The whole guarantee rests on the sampler, and no audit can detect a defect in it. For the default plan it saves 10 ms.

**The Laplace scale is sigma, not sigma + 1.** With the paper's scale, the acceptance probability is a fraction of 200 bits. With sigma
it is (|x| - sigma)^2 / (2 sigma^2), within 124 bits, and the proof is unchanged.

**A Bernoulli draw reads one bit at a time.** That needs no division, takes two bits on average, and makes the executions a binary tree that a
test can enumerate. Comparing whole words might be quicker, but the target was already met.

**Enumeration needs two levels.** Over raw bits, the tree is so wide that a few percent of the mass stays unresolved at depth 24. So the test
also enumerates `rational.c` alone over raw bits, where a Bernoulli draw is resolved to 2^-60, and `gaussian.c` over the results of those
draws, with less than 1e-4 unresolved. It links the production sources against another bit source, so the module has no way to inject bits.

**No buffer survives a call,** which is all that fork safety needs. `getentropy` gives 256 bytes, enough for about 15 values.

**A stuck source must not hang the leader.** Constant bits keep a rejection sampler in its loop forever, so a sample may consume 65,536 bits.
That also bounds every counter, and with it every product.

## Review

By a model that wrote neither the sampler nor `gate/noise_supply.py`. **Verdict: no defect in the distribution or in the single use of a draw.**
It is not an outside audit, so the sampler stays off by default.

| Question | Method | Result |
| --- | --- | --- |
| Is it the published algorithm? | Read beside copies of the authors' `discretegauss.py` | Yes. Their exponent (\|x\| - sigma^2 / t)^2 / (2 sigma^2) at t = sigma is the one here |
| Is it exact at large sigma? | `test_native_sampler_replay.py`: the same bits through the whole module and through unbounded fractions, for 12 sigmas from 1 to 2^50 | Equal samples |
| Can that check fail? | 8 mutations: two 64-bit products, a denominator too large by 2^-91 of itself, a cut at 20 sigma, an off-by-one, a reused bit, a reused word, a doubled zero | All detected |
| Overflow | From the limits: distance^2 < 2^124, and a denominator is at most 2^101 times a trial index below 2^17 | None |
| Memory errors | ASan and UBSan: 151 sigmas on 3 threads, unaligned and invalid buffers, and a source that fails in mid-draw | None |
| Threads and fork | All state is on one call's stack | Nothing to share |
| A failing source | `OSError` in the simulator's leader | The replica exits |
| A change of leader or budget during a draw | A new test in `test_noise_supply.py` | The draw is not used |

The enumeration ended at sigma 12, while real sigmas exceed 2^30, where only statistics covered the 128-bit arithmetic. The replay closes that gap.

The threat model said that a compromised releaser could cause one unused draw every 120 s. But 20 requests with a total out of range caused 20
unused draws of the plan, because the range is checked at the addition. That costs only CPU time, so the check stays beside the addition that it guards,
and the text was wrong. The bit limit detects a constant source, not a periodic or predictable one.
