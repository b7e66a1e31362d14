"""Writes the golden handovers that retire a scheme. Usage: write_retirement.py FOLDER"""

import sys
from dataclasses import replace
from pathlib import Path

from golden_folder import Folder
from keyturn.committee import Committee, Lineage
from keyturn.encoding import encode
from keyturn.keys import Keys, Suite
from seal_cases import SealCases
from write_golden import genesis_json
from write_version_3 import TERMS
from written_chain import EPOCH, Chain, found, members

ED25519, ML_DSA_65, ML_DSA_87 = 1, 2, 3
BOTH = "ml-dsa-65+ml-dsa-87"
# Committees 2 to 6. The stronger scheme is the one that is retired, so only that lets it go.
STEPS = (
    ("hybrid", ()),
    ("lattice", ()),
    (BOTH, ()),
    (BOTH, (ML_DSA_87,)),
    ("lattice", (ML_DSA_87,)),
)
# Each takes the place of the committee with that number.
CASES = (
    ("retiring-an-unused-scheme", 4, "lattice", (ML_DSA_87,), None),
    ("retiring-in-the-classical-era", 2, "classical", (ML_DSA_65,), None),
    ("retiring-the-classical-half", 3, "hybrid", (ED25519,), None),
    ("retiring-two-schemes", 5, BOTH, (ED25519, ML_DSA_65), None),
    ("retiring-the-only-scheme", 4, "lattice", (ML_DSA_65,), "last post-quantum"),
    ("retiring-the-lattice-half", 3, "hybrid", (ML_DSA_65,), "last post-quantum"),
    ("retiring-both-at-once", 5, BOTH, (ML_DSA_65, ML_DSA_87), "last post-quantum"),
    ("retiring-both-in-turn", 6, BOTH, (ML_DSA_65, ML_DSA_87), "last post-quantum"),
    ("retiring-an-unknown-scheme", 5, BOTH, (200,), "scheme"),
    ("retiring-and-dropping", 5, "lattice", (ML_DSA_87,), "both retires"),
    ("retiring-and-adding", 4, BOTH, (ML_DSA_65,), "both retires"),
    ("dropping-before-retiring", 5, "lattice", (), "strength falls"),
    ("dropping-the-scheme-that-is-left", 6, "ml-dsa-87", (ML_DSA_87,), "strength falls"),
    ("forgetting-a-retirement", 6, BOTH, (), "no longer retired"),
    ("swapping-a-retirement", 6, BOTH, (ML_DSA_65,), "no longer retired"),
    ("adding-a-retired-scheme", 7, BOTH, (ML_DSA_87,), "retired scheme is added"),
    ("adding-another-scheme", 7, "hybrid", (ML_DSA_87,), None),
)


def with_shared_key(committee: Committee, place: int) -> Committee:
    """Its last member has the first one's key at that place of the suite."""
    first, *others, last = committee.members
    keys = [*last.keys.keys]
    keys[place] = first.keys.keys[place]
    return replace(committee, members=(first, *others, replace(last, keys=Keys(tuple(keys)))))


def write(folder: Folder) -> None:
    chain = Chain(found("golden-retirement"))
    chain.plan(EPOCH, "classical", version=5)
    for number, (suite, retired) in enumerate(STEPS, 2):
        chain.plan(number * EPOCH, suite, 5, TERMS, Lineage(retired))
    chain.grow(7 * EPOCH)
    folder.case("genesis", "genesis", genesis_json(chain.genesis))
    files = SealCases(folder, chain).files

    def case(name: str, new: Committee, problem: str | None) -> None:
        data = encode(chain.handover(new, new.first_height - 1))
        folder.case(name, "handover", data, problem, handovers=files[: new.number - 1])

    for name, number, suite, schemes, problem in CASES:
        parsed = Suite.parse(suite)
        roster = Committee(number, number * EPOCH, 5, parsed, members(parsed))
        case(name, replace(roster, terms=TERMS, lineage=Lineage(schemes)), problem)
    case("sharing-a-retired-key", with_shared_key(chain.committees[5], 1), None)
    case("sharing-the-other-key", with_shared_key(chain.committees[5], 0), "appears twice")
    case("sharing-before-retiring", with_shared_key(chain.committees[4], 1), "appears twice")


if __name__ == "__main__":
    golden = Folder(Path(sys.argv[1]))
    write(golden)
    golden.finish()
