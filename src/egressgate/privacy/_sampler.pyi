import numpy as np
from numpy.typing import NDArray

def fill_gaussian(output: NDArray[np.int64], sigma: int, /) -> None:
    """Overwrite `output` with independent discrete Gaussian samples, without the GIL.

    Raises OSError if the system's random source fails. `output` must then be discarded.
    """
