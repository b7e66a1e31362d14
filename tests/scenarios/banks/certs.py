"""A private authority and its certificates, for the scripts in this folder."""

import datetime
import ipaddress

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

PEM = serialization.Encoding.PEM
SERVER, CLIENT = ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH


class Issued:
    """Writes NAME.pem and NAME.key. With no `issuer` it is an authority."""

    def __init__(self, folder, name, issuer=None, use=None, seconds=86400, hosts=(), key=None):
        self.key = key or ec.generate_private_key(ec.SECP256R1())
        self.name = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name)])
        now, signer = datetime.datetime.now(datetime.UTC), issuer or self
        self.ends = now.timestamp() + seconds
        draft = x509.CertificateBuilder(
            signer.name,
            self.name,
            self.key.public_key(),
            x509.random_serial_number(),
            now - datetime.timedelta(hours=1),
            now + datetime.timedelta(seconds=seconds),
        ).add_extension(x509.BasicConstraints(use is None, None), True)
        if use:
            draft = draft.add_extension(x509.ExtendedKeyUsage([use]), False)
        if hosts:
            each = (
                x509.IPAddress(ipaddress.ip_address(it)) if it[0].isdigit() else x509.DNSName(it)
                for it in hosts
            )
            draft = draft.add_extension(x509.SubjectAlternativeName(list(each)), False)
        self.pem, self.key_file = folder / f"{name}.pem", folder / f"{name}.key"
        self.pem.write_bytes(draft.sign(signer.key, hashes.SHA256()).public_bytes(PEM))
        self.key_file.write_bytes(
            self.key.private_bytes(
                PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
            )
        )
        self.key_file.chmod(0o600)
