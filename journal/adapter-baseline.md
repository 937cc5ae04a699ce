# The adapter night's baseline

The baseline is commit `088ba9b7a0b651d1b5f96dc3e7ec741625cc313c`. It is the first at which a test takes an adapter of a million values from files to a receipt,
a merge, `model verify`, a proven audit and a pull, and checks its values: `tests/integration/test_million_value_adapter.py`. That commit adds only the test.

The adapter has 64 tensors and 1,048,576 values, released as int8 beside a count. One site has 32 contracts, each with a float32 row in both of two parts: 256 MiB.
Each run used a new local cluster with the defaults of `cluster up`: three replicas, epsilon 8, real syncs and TLS, on loopback.

Times are wall-clock seconds, and include the start of each command. The machine has 32 AMD EPYC cores and was shared, with a load average of 32 to 37.
So they give only each step's order of magnitude. To claim a gain, time this commit and the new one alternately on a quiet machine.

| Step | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| `plan tensors` | 0.41 | 0.44 | 0.87 |
| `cluster up` | 1.77 | 1.67 | 4.18 |
| `model init` | 1.36 | 1.31 | 2.36 |
| `OutcomeWriter`: both parts and `mark_complete`, through the API | 0.59 | 0.93 | 0.98 |
| `release`, until the receipt | 0.97 | 1.84 | 1.94 |
| `model merge`, with momentum | 2.04 | 3.45 | 4.69 |
| `model verify` | 0.91 | 1.87 | 1.51 |
| `audit` | 0.48 | 1.12 | 1.16 |
| `model pull --query`, at the site | 0.66 | 1.47 | 1.10 |
| `model pull --query`, as the operator | 0.66 | 1.14 | 1.03 |
