"""Builds the releaser's native kernel. Everything else about the package is in pyproject.toml."""

from pathlib import Path

from setuptools import Extension, setup

SOURCE_DIRECTORY = Path("src/egressgate/releaser/native")

setup(
    ext_modules=[
        Extension(
            "egressgate.releaser._kernel",
            sources=sorted(map(str, SOURCE_DIRECTORY.glob("*.c"))),
            depends=sorted(map(str, SOURCE_DIRECTORY.glob("*.h"))),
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
    ]
)
