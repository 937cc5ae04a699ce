"""The step from a merged mean to new weights, as in `torch.optim.SGD` and `Adam` with their other defaults.

Like `estimator`, it uses only correctly rounded IEEE 754 operations, so every machine gets the same bits.
The state is a set of float64 tensors, each named DEFINITION_DIGEST/NAME, where NAME is PyTorch's.
"""

import math

import numpy as np

from egressgate.lineage.matrices import list_column_ranges
from egressgate.lineage.precision import WEIGHTS_SUFFIX
from egressgate.lineage.recipe import Recipe
from egressgate.lineage.spool import Floats
from egressgate.lineage.tensor_files import Tensors, view_tensors

_STATE_NAMES = {"sgd": ("momentum_buffer",), "adam": ("exp_avg", "exp_avg_sq", "step")}


def load_state(parent_state: bytes | bytearray, recipe: Recipe) -> Tensors:
    """Return the weights and the state that `recipe` continues. Another optimizer starts at zero.

    They are writable, and for a `bytearray` they are its views.
    """
    suffixes = (WEIGHTS_SUFFIX, *(_STATE_NAMES[recipe.optimizer] if recipe.optimizer_settings else ()))
    views = view_tensors(parent_state) if parent_state else {}
    return {key: np.require(view, np.float64, "W") for key, view in views.items() if key.endswith(suffixes)}


def convert_to_direction(gradient: Floats, state: Tensors, definition_sha256: str, recipe: Recipe) -> None:
    """Advance `state`, and overwrite `gradient` with the step for a learning rate of 1."""
    keys = {
        f"{definition_sha256}/{name}": 1 if name == "step" else len(gradient)
        for name in _STATE_NAMES[recipe.optimizer]
    }
    tensors = [state.setdefault(key, np.zeros(length)) for key, length in keys.items()]
    if recipe.optimizer == "adam":
        _apply_adam(gradient, recipe, *tensors)
    else:
        (momentum_buffer,) = tensors
        momentum_buffer *= recipe.momentum
        momentum_buffer += gradient
        gradient[:] = momentum_buffer


def _apply_adam(gradient: Floats, recipe: Recipe, means: Floats, mean_squares: Floats, step: Floats) -> None:
    step += 1
    beta_1, beta_2 = recipe.betas
    # `pow` is not correctly rounded, so it differs between C libraries.
    correction_1, correction_2 = (1 - math.prod([beta] * int(step[0])) for beta in recipe.betas)
    for part in list_column_ranges(gradient[None]):
        values = gradient[part]
        means[part] = beta_1 * means[part] + (1 - beta_1) * values
        mean_squares[part] = beta_2 * mean_squares[part] + (1 - beta_2) * (values * values)
        values[:] = means[part] / correction_1 / (np.sqrt(mean_squares[part] / correction_2) + recipe.eps)
