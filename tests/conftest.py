from pathlib import Path

import pytest

SHARED = Path(__file__).parents[2] / "shared"


@pytest.fixture(scope="session")
def shared():
    """Real data and reference drills, which are kept beside the checkout."""
    if not SHARED.is_dir():
        pytest.skip(f"the real data is absent: there is no {SHARED}")
    return SHARED
