# The worked example trains a LoRA adapter

The example should show a vendor the whole path with public names alone. Writing it from the docs was also the first independent use of adapters.

## What needed glue

| Obstacle | Change |
| --- | --- |
| The documented loop used `named_parameters()`, whose names have `.default`, while `plan tensors` reads peft's saved names. Every row was skipped as "wrong length", and `release` spent the budget and exited with 0 | The cause `no_matching_tensors` refuses a manual release and names the remedy. The docs use `get_peft_model_state_dict`. The writer does not rewrite names, which would tie it to one library |
| A dry run's candidate had one flat tensor, so peft could evaluate a version only after it was logged | `model merge --dry-run --query`. A pin reads only the file's metadata, so that file still pins the merge |

Pulling a renamed query, and Adam across `model recover`, worked and now have tests.

## Emulating a fleet

CUAD has 387 usable training contracts, and the noise in a mean falls with the volume.

| Option | Verdict |
| --- | --- |
| Multiply the clipped totals, and call `submit_totals` | It bypasses `release`, and shows how to void the privacy bound |
| Repeat each gradient under invented contract IDs | Nine times the rows for the same effect, and it also voids the bound while the log still says epsilon 8 |
| Raise epsilon until `plan simulate` gives the fleet's `step_noise` | Chosen. It needs no code, and the log states the true epsilon |

## The recipe

A simulation in PyTorch chose it: 12 steps of 32 clipped contracts, with the merge's shrinkage, scored on 400 clauses of 60 held-out training contracts. Each cell is one run's accuracy in percent.

| Optimizer | Rate | Without noise | With about the noise of epsilon 8 |
| --- | --- | --- | --- |
| Adam, betas 0.7 and 0.99 | 0.005 | 65.5 | 48.0 |
| Adam | 0.012 | 57.5 | 53.8 |
| Adam | 0.03 | 5.5 | 50.0 |
| Momentum 0.7 | 3 | 5.5 | 52.3 |
| Momentum 0.7 | 10 | 5.5 | 54.8 |

Noise shortens the useful part of a step, so rates that suit it diverge without it. The example uses Adam at 0.006 for every epsilon.

## CI

PyPI's PyTorch for Linux links to CUDA libraries, so `import torch` needs them even without a GPU. CI omits Triton, cuSOLVER and the CUDA bindings, over 1 GB, and its
environment still has 5.3 GB. With 16 OpenMP threads for each of two sites, the test took 165 s on a loaded machine; the example now uses one.
