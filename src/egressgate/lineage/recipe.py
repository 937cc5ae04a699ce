"""The parameters of a merge. With the listed releases, they determine the model bit for bit."""

from typing import Annotated, Literal

import msgspec

POOLING_ALGORITHM = 2
# Algorithm 2 on one release for each site, window and definition. A merge that requests 2 records this one
# if it has a repeat.
DISTINCT_WINDOW_ALGORITHM = 3
# Also clips every site by itself, weighs the noise of counts, and checks entries that earlier versions read.
SEPARATE_CLIP_ALGORITHM = 4
MERGE_ALGORITHM = SEPARATE_CLIP_ALGORITHM  # The default and the newest. Each still recomputes its versions.
# Reserved for a version whose weights the vendor supplied. In format 1 it is a merge with empty ranges.
PUBLISH_ALGORITHM = 2**31


class Recipe(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """`docs/models.md` gives the arithmetic of each algorithm. A change to it needs a new number."""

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
