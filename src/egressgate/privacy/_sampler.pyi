import numpy as np
from numpy.typing import NDArray

HAS_VAES_KERNEL: bool

def select_samples(
    proposals: memoryview, output: NDArray[np.int64], offset_bit_count: int, scale: int, bias: int, /
) -> tuple[int, int]:
    """Write the accepted values of `proposals` to `output`, without the GIL. Later elements may change too.

    It stops before an undecided proposal, or when `output` is full. Return the decided and accepted counts.
    """

def select_keystream_samples(
    seed: bytes,
    noise_block_index: int,
    start: int,
    output: NDArray[np.int64],
    offset_bit_count: int,
    scale: int,
    bias: int,
    /,
) -> tuple[int, int]:
    """Like `select_samples`, for a noise block's proposals from index `start`. It needs `HAS_VAES_KERNEL`.

    Return the index of the first undecided proposal, unless `output` is full, and the accepted count.
    """
