"""Check history files together: python -m tests.history --max-clock-offset 0.5 FILE..."""

import argparse
import sys
from pathlib import Path

from tests.history.checker import check_history

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="+", type=Path, metavar="FILE")
    parser.add_argument("--max-clock-offset", type=float, default=0.0, metavar="SECONDS")
    parser.add_argument("--max-stall", type=float, metavar="SECONDS", help="while every quorum is healthy")
    arguments = parser.parse_args()
    report = check_history(arguments.paths, arguments.max_clock_offset, max_stall_seconds=arguments.max_stall)
    print(report.format_summary())
    sys.exit(1 if report.violations else 0)
