# A cell costs only its own bytes

**Problem.** Fast paths were all or nothing. One NaN made a batch of `write_rows` parts print every vector as text and parse it again with regular
expressions, so one contract could move the send time.

| Option | Result |
| --- | --- |
| Send only the irregular cells down the slow path | Not built: that path took about 190 bytes of memory for each comma of a cell |
| One native parser for every cell, which stops at the plan's dimension | Chosen. Python only classifies the one element that is not a number |

Medians of 3 alternating runs of `benchmarks/irregular_rows.py`: 200,000 rows with 64 values, 4 threads, on a busy machine.

| Day | 0.2.0 | Now |
| --- | --- | --- |
| `write_rows`, clean | 0.51 s, 344 MiB | 0.45 s, 305 MiB |
| `write_rows`, 20 vectors with NaN | 4.63 s, 1,336 MiB | 0.29 s, 307 MiB |
| `write_rows`, 15 MiB of commas in a cell | 28.26 s, 2,888 MiB | 0.31 s, 328 MiB |
| `write_rows`, 20 duplicate keys | 0.83 s, 345 MiB | 0.29 s, 311 MiB |
| JSON Lines, clean | 0.75 s, 242 MiB | 0.58 s, 236 MiB |
| JSON Lines, 20 values `5%` | 1.24 s, 334 MiB | 0.54 s, 233 MiB |
| CSV, clean | 0.64 s, 271 MiB | 0.56 s, 248 MiB |
| CSV, 20 NUL characters | 1.02 s, 351 MiB | 0.59 s, 246 MiB |

Units had the same shape: a Python definition, a native filter that repeated its rules, and whole-column passes after one irregular label. The
definition is now only in `native/unit_text.c`, and calls Python for one label's Unicode normalization. A Python model in the tests checks it.

A label of a million combining marks still took up to 3.4 s and 330 MiB more, since Parquet repeats its dictionary for each batch. A label cell beyond
4,096 characters is now unlisted without being normalized: 0.43 s, against 0.35 s for the clean day.

The first bound on a vector's output assumed two bytes for each element, which `,,,,` breaks. A property test crashed on it, and CI now runs these tests
under AddressSanitizer.

Classifying each label's bytes alone cost 10 to 25 ns a row more than 0.2.0 did, and calling Python for each repeated Hindi label 1.1 s against 0.6 s for
2,000,000 rows. Classifying 64 rows at once, and caching the calls natively, removed both: the latter takes 0.2 s against 0.4 s.
