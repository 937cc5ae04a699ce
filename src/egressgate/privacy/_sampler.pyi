import numpy as np
from numpy.typing import NDArray

def select_samples(
    proposals: memoryview, output: NDArray[np.int64], offset_bit_count: int, scale: int, bias: int, /
) -> tuple[int, int]:
    """Write the accepted values of `proposals` to `output`, without the GIL. Later elements may change too.

    It stops before an undecided proposal, or when `output` is full. Return the decided and accepted counts.
    """
