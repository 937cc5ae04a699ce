# int8 and int16 payloads

**Problem.** An adapter of a million values is 8 MB in int64, and most of those bits are noise or sign.

| Option | Outcome |
| --- | --- |
| Round the totals, then add noise | Rounding raises the sensitivity, so it costs budget |
| int8 with a fixed step of sigma / 4 | It saturates. In a simulation on a real gradient, the total error was 1.05 sigma at 50,000 contracts, and 24.7 at 350,000 |
| Compression, or integers of variable length | The size would depend on the values |
| One power-of-two exponent for each 256 noised values | Chosen. In that simulation, int8 gave 1.001 and 1.045 sigma, and int16 1.001 for both. A million values take 1,003,907 bytes in int8 |

The exponent depends only on noised values, so it costs no budget. A count of 350,000 had an error of 150 sigma in int8, so only a query with `tensors` defaults to it.

**Each block starts with its exponent.** The HTML report keeps only a prefix of each payload. With all exponents in one section, the first values would need two ranges, at
offsets that depend on the plan. Now a prefix decodes alone.

**Any bytes of the right size decode.** The decoder limits an exponent to the largest at which int64 cannot overflow. So the ledger checks only a size and a digest, and no payload
can make a merge fail.

**The decoder is native.** `egressgate release` prints the noised values, and loads no NumPy, whose import would add to every run. The encoder uses NumPy, which a gate loads anyway.

`plan simulate` adds a twelfth of the squared step to each variance. It takes the step from a total of maximal norm with equal values, plus the expected largest noise in a
block. For such totals, `test_rounding_forecast_matches_the_encoder` holds it within 20% of the encoder's variance. A total that is concentrated in few blocks has coarser steps there.
