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
