"""Groups decoded rows by privacy unit, clips each unit, and sums the units."""
