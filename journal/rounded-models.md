# Sites pull rounded weights

**Problem.** A rank-16 LoRA of Llama-3-8B has 41,943,040 values. As float64 that is 335 MB, past the model's limit of 192 MiB, and Adam's state passed a file's 512 MiB.
With the limits raised, each site pulled 335 MB in 1.7 GiB of memory.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where the model's type is recorded | In the metadata of the state file, which no site reads | The model's metadata: auditors of 0.6.0 reject a new field. The tensors' types: a stored model can have an unrelated float32 tensor with a digest as its name, and dropping the last tensor would lose the type |
| The vendor's precision | float64, so steps below the spacing of float32 add up too, and the optimizers have one arithmetic | float32 would fit one file of 480 MiB at this size, but not two definitions during a change of `clip_norm` |
| A large state | Files of 64 MiB. A state that 0.6.0 could log stays whole, so stored versions verify | One larger file: each request of 512 KiB carries its file's chunk digests, which are 768 KiB for 3 GiB |
| The model's limit | 1,088 MiB for what the vendor adds, and still 192 MiB for tensors that a merge adds | One limit: a site's own plan could then make every other site pull 1 GiB |
| A bfloat16 model at a site of 0.6.0 | `/v1/model-file` refuses it with "upgrade needed", and 0.7.0 then asks `/v1/any-model-file` | Serving it: that release's `--query` calls `max` on a type that NumPy lacks |

The command line of 0.6.0 was run against a vendor of this release. It pulled a float32 model with `--query`, audited float32 and bfloat16 versions, and for bfloat16 printed the advice to upgrade, with exit code 75.

## Measurements

One run each, on a machine with a load of 30 to 60 on 32 cores, so the times are upper bounds.

| Command | Values | Seconds | Peak of the main process, MiB |
| --- | --- | --- | --- |
| A site's `pull --query`, bfloat16, on loopback | 41.9M | 3.5 | 223 |
| The same with float32 | 41.9M | 5.5 | 383 |
| The same with float32 | 134M | 15.6 | 1,087 |
| `publish --plan` for a new `clip_norm`, bfloat16 | 41.9M | 46, before concurrent transfers | 1,765 |
| A first merge with Adam, and its `verify` | 41.9M | 50 and 6.7 | 1,666 |
| A dry run without new releases, whose parent has Adam's state | 41.9M | 10 | 2,154 |
| A dry run with SGD, float32 | 134M | 14 | 3,651 |

`fleet_pull --sites 1 --rank 78` pulls 84 MB over 4 Mbit/s and 250 ms in 194 and 196 s, which is 1.10 times its roofline. With that round trip and no limit on the rate, it takes 10.5 s:
3.2 s pass before the first chunk, and the window needs 4 s more to grow. So a pull over 100 Mbit/s and 250 ms cannot be within 20% of its link. Shorter round trips were not measured.

## What remains

- A version of 41.9M values takes 420 MB on each of six replicas, or 1.1 GB with Adam, and no state is ever deleted. Only a revert, a verification and the next merge read it.
- A pull holds the model and its output. Writing the output from the model's buffer would halve that.
