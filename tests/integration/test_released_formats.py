"""Each stored structure of a release must stay readable: see "Formats" in CONTRIBUTING.md."""
import pytest
from conftest import REPOSITORY

FORMATS = REPOSITORY / "tests/formats"


def load_pins(path):
    lines = (line.partition(": ") for line in path.read_text().splitlines())
    return {name.rstrip(":"): text.split() for name, _, text in lines}


@pytest.mark.parametrize(
    "released_name, pattern",
    [
        ("pins/disk-2.txt", "disk-*"),
        ("pins/disk-3.txt", "disk-*"),
        ("pins/metadata-3.txt", "metadata-*"),
        ("pins/metadata-4.txt", "metadata-*"),
    ],
)
def test_released_structures_have_only_gained_optional_fields(released_name, pattern):
    released, current = load_pins(FORMATS / released_name), load_pins(max(FORMATS.glob(f"pins/{pattern}")))
    violations = []
    for name, words in released.items():
        structure, _, kind = name.rpartition(" ")
        current_words = current.get(name, [])
        if kind == "fields":
            required_count = int(current.get(f"{structure} required", [len(current_words)])[0])
            if current_words[: len(words)] != words or required_count > len(words):
                violations.append(name)
        elif kind == "values" and not set(words) <= set(current_words):
            violations.append(name)
        elif kind in ("required", "type") and words != current_words:
            violations.append(name)
    assert violations == []
