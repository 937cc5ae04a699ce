"""The parameters of a merge. With the listed releases, they determine the model bit for bit."""

from typing import Annotated, Literal

import msgspec
from msgspec.structs import asdict

from egressgate.errors import InputError
from egressgate.lineage.algorithms import MERGE_ALGORITHM, Algorithm, get_algorithm

OptimizerName = Literal["sgd", "adam"]
DecayRate = Annotated[float, msgspec.Meta(ge=0, lt=1)]
Epsilon = Annotated[float, msgspec.Meta(ge=1e-30, le=1e30)]


class OptimizerSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The fields of a `Recipe` that the model's metadata records."""

    optimizer: OptimizerName = "sgd"
    momentum: DecayRate = 0.0
    betas: tuple[DecayRate, DecayRate] = (0.9, 0.999)
    eps: Epsilon = 1e-8


_PLAIN_SGD = OptimizerSettings()


class _AggregationSettings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    algorithm: Annotated[int, msgspec.Meta(ge=1, le=2**31)] = MERGE_ALGORITHM
    # "plain" divides the sum of all vectors by the sum of all counts. It exists for comparison, and is not
    # the default because one small budget then dominates the noise: see journal/merge-weighting.md.
    weighting: Literal["variance", "plain"] = "variance"
    # The model moves by `learning_rate` times the merged mean. Use a negative rate for loss gradients.
    learning_rate: Annotated[float, msgspec.Meta(ge=-1e6, le=1e6)] = 1.0
    # An update is stale if more than this many merges separate its base version from the parent.
    max_staleness: Annotated[int, msgspec.Meta(ge=0, le=65_535)] = 4
    # An update is absurd if its mean is longer than this multiple of the median site's.
    outlier_factor: Annotated[float, msgspec.Meta(ge=1, le=1e12)] = 20.0

    @property
    def rules(self) -> Algorithm:
        return get_algorithm(self.algorithm)


class ManifestRecipe(_AggregationSettings, frozen=True, kw_only=True):
    """The fields of a `Recipe` that the manifest records. Released auditors reject any other."""

    def add_optimizer(self, settings: OptimizerSettings | None) -> "Recipe":
        return Recipe(**asdict(self), **asdict(settings or _PLAIN_SGD))


class Recipe(_AggregationSettings, frozen=True, kw_only=True):
    """`docs/merge-algorithm.md` gives the arithmetic. A change to it needs a new algorithm number."""

    optimizer: OptimizerName = _PLAIN_SGD.optimizer
    momentum: DecayRate = _PLAIN_SGD.momentum
    betas: tuple[DecayRate, DecayRate] = _PLAIN_SGD.betas
    eps: Epsilon = _PLAIN_SGD.eps

    @property
    def manifest_recipe(self) -> ManifestRecipe:
        return ManifestRecipe(**{name: getattr(self, name) for name in ManifestRecipe.__struct_fields__})

    @property
    def optimizer_settings(self) -> OptimizerSettings | None:
        """None for SGD without momentum, which has no state."""
        settings = OptimizerSettings(self.optimizer, self.momentum, self.betas, self.eps)
        return None if settings == _PLAIN_SGD else settings

    @property
    def unused_fields(self) -> tuple[str, ...]:
        return ("momentum",) if self.optimizer == "adam" else ("betas", "eps")


def validate_recipe(recipe: Recipe) -> Recipe:
    """Return `recipe` as a version's reader will decode it. Constructing a struct checks no bounds."""
    try:
        recipe = msgspec.convert(asdict(recipe), Recipe)
    except msgspec.ValidationError as error:
        raise InputError(f"invalid recipe: {error}") from error
    for name in recipe.unused_fields:
        if getattr(recipe, name) != getattr(_PLAIN_SGD, name):
            raise InputError(f"invalid recipe: optimizer {recipe.optimizer!r} does not take {name}")
    return recipe
