"""Writes `torch_optimizers.json`. It needs PyTorch, on which the project does not depend."""

import json
from pathlib import Path

import torch

RECIPES = [
    {"learning_rate": -0.5},
    {"learning_rate": -0.5, "momentum": 0.9},
    {"learning_rate": 2.0, "momentum": 0.3},
    {"learning_rate": -0.01, "optimizer": "adam"},
    {"learning_rate": 0.1, "optimizer": "adam", "betas": (0.5, 0.75), "eps": 0.01},
    {"learning_rate": -0.1, "optimizer": "adam", "betas": (0.0, 0.0)},
]
INITIAL_WEIGHTS = [1.0, -2.0, 0.0]
# None is a merge without an update of the tensor.
GRADIENTS = [[0.5, -0.25, 0], [0.125, 3, 0], None, [-2, 0.5, 2**-10], [0, 0, 0], [1, 1, -1], [0.75, -4, 0.25]]


def record_weights(learning_rate: float, optimizer: str = "sgd", **options: object) -> list[list[float]]:
    weights = torch.tensor(INITIAL_WEIGHTS, dtype=torch.float64, requires_grad=True)
    optimizer_class = {"sgd": torch.optim.SGD, "adam": torch.optim.Adam}[optimizer]
    stepper = optimizer_class([weights], lr=abs(learning_rate), maximize=learning_rate > 0, **options)
    history = []
    for gradient in GRADIENTS:
        weights.grad = None if gradient is None else torch.tensor(gradient, dtype=torch.float64)
        stepper.step()
        history.append(weights.tolist())
    return history


if __name__ == "__main__":
    record = {
        "torch_version": torch.__version__,
        "initial_weights": INITIAL_WEIGHTS,
        "gradients": GRADIENTS,
        "cases": [{"recipe": recipe, "weights": record_weights(**recipe)} for recipe in RECIPES],
    }
    Path(__file__).with_name("torch_optimizers.json").write_text(json.dumps(record) + "\n")
