"""Builds the native kernel. Everything else about the package is in pyproject.toml."""

from glob import glob

from setuptools import Extension, setup

kernel = Extension(
    "cubelake.kernel._native",
    sources=sorted(glob("src/cubelake/kernel/c/*.c")),
    depends=sorted(glob("src/cubelake/kernel/c/*.h")),
    libraries=["m"],
    # Values must round exactly as in ecCodes, so no operations may be fused or reordered.
    extra_compile_args=["-std=gnu11", "-O3", "-ffp-contract=off", "-fvisibility=hidden"],
)

setup(ext_modules=[kernel])
