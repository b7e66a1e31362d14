"""The registry of signature schemes."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric import ed25519, mldsa

from . import slh_dsa, zip215
from .errors import Invalid

PrivateKey = (
    ed25519.Ed25519PrivateKey
    | mldsa.MLDSA65PrivateKey
    | mldsa.MLDSA87PrivateKey
    | slh_dsa.SlhDsaPrivateKey
)


@dataclass(frozen=True)
class Scheme:
    id: int
    name: str
    since_version: int
    strength: int
    key_bytes: int
    signature_bytes: int
    mechanism: int
    """The number by which PKCS#11 signs with it."""
    private_type: type[PrivateKey]
    from_seed: Callable[[bytes], PrivateKey]
    """For SLH-DSA it takes the whole private key."""
    verify: Callable[[bytes, bytes, bytes], bool]
    """Takes a key, a message and a signature."""
    is_acceptable: Callable[[bytes], bool] = lambda _key: True
    is_trivial: Callable[[bytes], bool] = lambda _key: False
    """Whether anyone can sign for an acceptable key."""
    can_vote: bool = True


def _has_trivial_t1(key: bytes) -> bool:
    """An ML-DSA key is a 32-byte seed and the vector t1. A t1 of all 0 or all -1 needs no secret."""
    return set(key[32:]) in ({0}, {255})


def _verify_ml_dsa(
    load: Callable[[bytes], mldsa.MLDSA65PublicKey | mldsa.MLDSA87PublicKey],
    key: bytes,
    message: bytes,
    signature: bytes,
) -> bool:
    try:
        load(key).verify(signature, message)
    except (InvalidSignature, ValueError):
        return False
    return True


ED25519 = Scheme(
    id=1,
    name="ed25519",
    since_version=1,
    strength=0,
    key_bytes=32,
    signature_bytes=64,
    mechanism=0x1057,
    private_type=ed25519.Ed25519PrivateKey,
    from_seed=ed25519.Ed25519PrivateKey.from_private_bytes,
    verify=zip215.verify,
    is_acceptable=zip215.is_acceptable,
)
ML_DSA_65 = Scheme(
    id=2,
    name="ml-dsa-65",
    since_version=1,
    strength=3,
    key_bytes=1952,
    signature_bytes=3309,
    mechanism=0x1D,
    private_type=mldsa.MLDSA65PrivateKey,
    from_seed=mldsa.MLDSA65PrivateKey.from_seed_bytes,
    verify=partial(_verify_ml_dsa, mldsa.MLDSA65PublicKey.from_public_bytes),
    is_trivial=_has_trivial_t1,
)
ML_DSA_87 = Scheme(
    id=3,
    name="ml-dsa-87",
    since_version=2,
    strength=5,
    key_bytes=2592,
    signature_bytes=4627,
    mechanism=0x1D,
    private_type=mldsa.MLDSA87PrivateKey,
    from_seed=mldsa.MLDSA87PrivateKey.from_seed_bytes,
    verify=partial(_verify_ml_dsa, mldsa.MLDSA87PublicKey.from_public_bytes),
    is_trivial=_has_trivial_t1,
)
SLH_DSA_128F = Scheme(
    id=4,
    name="slh-dsa-sha2-128f",
    since_version=5,
    strength=1,
    key_bytes=slh_dsa.PUBLIC_BYTES,
    signature_bytes=17088,
    mechanism=0x2E,
    private_type=slh_dsa.FastKey,
    from_seed=slh_dsa.FastKey.from_private_bytes,
    verify=slh_dsa.FastKey.verify,
)
SLH_DSA_128S = Scheme(
    id=5,
    name="slh-dsa-sha2-128s",
    since_version=5,
    strength=1,
    key_bytes=slh_dsa.PUBLIC_BYTES,
    signature_bytes=7856,
    mechanism=0x2E,
    private_type=slh_dsa.SmallKey,
    from_seed=slh_dsa.SmallKey.from_private_bytes,
    verify=slh_dsa.SmallKey.verify,
    can_vote=False,
)
SCHEMES = (ED25519, ML_DSA_65, ML_DSA_87, SLH_DSA_128F, SLH_DSA_128S)


def find_scheme(scheme_id: int) -> Scheme:
    for scheme in SCHEMES:
        if scheme.id == scheme_id:
            return scheme
    raise Invalid(f"the scheme {scheme_id} is unknown")


def scheme_named(name: str) -> Scheme:
    for scheme in SCHEMES:
        if scheme.name == name.strip().lower():
            return scheme
    raise Invalid(f"the scheme {name!r} is unknown")
