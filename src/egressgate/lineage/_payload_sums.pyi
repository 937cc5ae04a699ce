from egressgate.lineage.spool import Floats, Integers

# Every array is contiguous. A row of `locations` is a payload's file descriptor (-1 for `memory`), its offset
# and the size of its integers in bytes. Values are in units of the clip norm.

# Adds the values from `start` to `end` of payload i to row `targets[i]` of `sums`. Unless `divisors` is
# empty, it also adds them, divided by `divisors[i]`, to that row of `quotient_sums`.
def add_payloads(
    memory: bytes,
    locations: Integers,
    start: int,
    end: int,
    targets: Integers,
    sums: Floats,
    divisors: Floats,
    quotient_sums: Floats,
    /,
) -> None: ...
def sum_squares(memory: bytes, locations: Integers, value_count: int, sums: Floats, /) -> None: ...

SEGMENT_VALUE_COUNT: int

# These take a stripe of `width` values, which starts at each location. Group i has the payloads from
# `boundaries[i]` to `boundaries[i + 1]`. They add to `squares`, which has the layout of `ScanOutput.squares`.

# Sets `center` to the coordinate-wise median of the means of up to 64 `groups`.
def compute_center(
    memory: memoryview,
    locations: Integers,
    boundaries: Integers,
    counts: Floats,
    width: int,
    center: Floats,
    squares: Floats,
    groups: Integers,
    /,
) -> None: ...

# Adds each group from `start` to `end`, times its factor, to `total`.
def add_groups(
    memory: memoryview,
    locations: Integers,
    boundaries: Integers,
    counts: Floats,
    width: int,
    center: Floats,
    squares: Floats,
    start: int,
    end: int,
    factors: Floats,
    total: Floats,
    /,
) -> None: ...
