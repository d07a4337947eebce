"""Builds the native kernel. Everything else about the package is in pyproject.toml."""

import os
from concurrent.futures import ThreadPoolExecutor
from glob import glob

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

kernel = Extension(
    "cubelake.kernel._native",
    sources=sorted(glob("src/cubelake/kernel/c/*/*.c")),
    depends=sorted(glob("src/cubelake/kernel/c/*/*.h")),
    include_dirs=["src/cubelake/kernel/c"],
    libraries=["m"],
    # Values must round exactly as in ecCodes, so no operations may be fused or reordered.
    extra_compile_args=["-std=gnu11", "-O3", "-ffp-contract=off", "-fvisibility=hidden"],
)


class BuildKernel(build_ext):
    def run(self) -> None:
        # A client does without the kernel. In a checkout, a failed build is an error.
        for extension in self.extensions:
            extension.optional = not self.inplace
            if not self.inplace:  # Debugging symbols are four fifths of its size.
                extension.extra_compile_args.append("-g0")
        super().run()

    def build_extension(self, ext: Extension) -> None:
        """setuptools would compile an extension's files one after the other."""
        compile_in_turn = self.compiler.compile

        def compile_side_by_side(sources: list[str], **options: object) -> list[str]:
            with ThreadPoolExecutor(os.cpu_count()) as threads:
                compiled = threads.map(lambda one: compile_in_turn([one], **options), sources)
                return [path for paths in compiled for path in paths]

        self.compiler.compile = compile_side_by_side
        super().build_extension(ext)


# CUBELAKE_KERNEL=no builds a wheel that installs anywhere. It is off since such a wheel can only be
# a client, and a slower one. scripts/build-wheels uses it: see journal/light-install.md.
wanted = os.environ.get("CUBELAKE_KERNEL") != "no"
setup(ext_modules=[kernel] if wanted else [], cmdclass={"build_ext": BuildKernel})
