# A native sampler, off by default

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
