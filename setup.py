"""Builds the native modules. Everything else about the package is in pyproject.toml."""

from pathlib import Path

from setuptools import Extension, setup


def create_extension(package: str, module: str, *options: str) -> Extension:
    source_directory = Path("src/egressgate", package, "native")
    return Extension(
        f"egressgate.{package}.{module}",
        sources=sorted(map(str, source_directory.glob("*.c"))),
        depends=sorted(map(str, source_directory.glob("*.h"))),
        extra_compile_args=["-std=c11", "-O3", "-fvisibility=hidden", "-Wextra", *options],
    )


setup(
    ext_modules=[
        # Without fused multiply-add, every processor computes the same totals.
        create_extension("releaser", "_kernel", "-ffp-contract=off", "-fno-math-errno"),
        Extension(
            "egressgate.lineage._payload_sums",
            ["src/egressgate/lineage/_payload_sums.c"],
            extra_compile_args=["-O3", "-Wextra", "-ffp-contract=off"],
        ),
        Extension(
            "egressgate.privacy._sampler",
            ["src/egressgate/privacy/_sampler.c"],
            depends=["src/egressgate/privacy/_sampler_avx2.h", "src/egressgate/privacy/_sampler_vaes.h"],
            extra_compile_args=["-O3", "-Wextra"],
        ),
        Extension(
            "egressgate.privacy._payload",
            ["src/egressgate/privacy/_payload.c"],
            extra_compile_args=["-O3", "-Wextra"],
        ),
        Extension(
            "egressgate.releaser.readers._parquet_footer",
            ["src/egressgate/releaser/readers/_parquet_footer.c"],
        ),
    ]
)
