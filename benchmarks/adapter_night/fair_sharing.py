"""Max-min fair sharing of the vendor's link between uplinks of different rates."""

from collections.abc import Sequence


def compute_rate_cap(rates_mbit: Sequence[int], vendor_mbit: float) -> float:
    """Return the fair rate of the fastest uplink. Each other has the lesser of that and its own rate."""
    remaining_mbit = vendor_mbit
    for index, rate_mbit in enumerate(sorted(rates_mbit)):
        if (equal_share_mbit := remaining_mbit / (len(rates_mbit) - index)) < rate_mbit:
            return equal_share_mbit
        remaining_mbit -= rate_mbit
    return max(rates_mbit)


def compute_link_share(
    own_rates_mbit: Sequence[int], fleet_rates_mbit: Sequence[int], vendor_mbit: float
) -> float:
    """Return the part of `vendor_mbit` for one machine's uplinks, in proportion to their fair rates."""
    cap_mbit = compute_rate_cap(fleet_rates_mbit, vendor_mbit)
    own_mbit, fleet_mbit = (
        sum(min(rate_mbit, cap_mbit) for rate_mbit in rates_mbit)
        for rates_mbit in (own_rates_mbit, fleet_rates_mbit)
    )
    return vendor_mbit * own_mbit / fleet_mbit


def compute_transfer_seconds(
    rates_mbit: Sequence[int], size_mbit: float, vendor_mbit: float
) -> dict[int, float]:
    """Return a transfer's duration by its uplink's rate, if all start to send `size_mbit` at once."""
    remaining_mbit, seconds_by_rate, elapsed_seconds = dict.fromkeys(rates_mbit, size_mbit), {}, 0.0
    for fastest_mbit in sorted(remaining_mbit, reverse=True):  # A faster uplink never ends later.
        cap_mbit = compute_rate_cap([rate for rate in rates_mbit if rate <= fastest_mbit], vendor_mbit)
        step_seconds = remaining_mbit.pop(fastest_mbit) / cap_mbit
        for rate_mbit in remaining_mbit:
            remaining_mbit[rate_mbit] -= step_seconds * min(rate_mbit, cap_mbit)
        elapsed_seconds += step_seconds
        seconds_by_rate[fastest_mbit] = elapsed_seconds
    return seconds_by_rate
