"""Reads the balance of WALLET, or with a REFERENCE makes a payment to itself."""

import os
import sys

from keyturn import Checkpoint, Client, Genesis, Wallet

wallet, references = Wallet.load(sys.argv[1]), sys.argv[2:]
checkpoint = os.environ.get("KEYTURN_CHECKPOINT")
with Client(
    Genesis.load(os.environ["KEYTURN_GENESIS"]),
    os.environ["KEYTURN_NODES"].split(","),
    checkpoint=Checkpoint.parse(checkpoint) if checkpoint else None,
) as client:
    if not references:
        client.account(wallet.account)
    elif not client.pay(wallet, wallet.account, 1, references[0]).settled:
        sys.exit("the payment was rejected")
