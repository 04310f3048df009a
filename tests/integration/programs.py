"""Servers from conda-forge that scripts/test installs for the tests."""
import shutil
from pathlib import Path

import pytest

PROGRAM_DIRECTORY = Path(__file__).resolve().parents[2] / "build" / "programs" / "bin"


def get_program_path(name: str) -> Path:
    """Skips the calling test on a machine without micromamba, which cannot install `name`."""
    path = PROGRAM_DIRECTORY / name
    if not path.exists() and shutil.which("micromamba") is None:
        pytest.skip(f"{name} is not installed; install micromamba and run scripts/test")
    assert path.exists(), f"{path} is missing; run scripts/test"
    return path
