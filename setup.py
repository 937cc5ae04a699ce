"""Builds the releaser's native modules. Everything else about the package is in pyproject.toml."""

from pathlib import Path

from setuptools import Extension, setup

SOURCE_DIRECTORIES = {
    "egressgate.releaser._kernel": Path("src/egressgate/releaser/native"),
    "egressgate.releaser.readers._parquet_runs": Path("src/egressgate/releaser/readers/native"),
}

setup(
    ext_modules=[
        Extension(
            name,
            sources=sorted(map(str, directory.glob("*.c"))),
            depends=sorted(map(str, directory.glob("*.h"))),
            # Without fused multiply-add, every processor computes the same totals.
            extra_compile_args=[
                "-std=c11",
                "-O3",
                "-ffp-contract=off",
                "-fno-math-errno",
                "-fvisibility=hidden",
                "-Wextra",
            ],
        )
        for name, directory in SOURCE_DIRECTORIES.items()
    ]
)
