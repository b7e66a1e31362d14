# Seven tries of one payment stopped a wallet

**Found by** a tester of a treasury's tools. Six orders were lost on their way, and the seventh lost only its answer. Once its block was pruned, both clients ended every new payment with `pruned`.

**Cause.** [The guess](killed-payment-stops-a-wallet.md) counted each dropped try as one of its four surprises.

**Fix.** Orders with the same references are tries of one payment or bulk. Both clients first take one of each such set, in every combination, and then guess as before. A guess still counts only if it gives the proved hash.

**Cost.** A guess that fails takes up to twice as long if there are such tries.

**Tests.** `any_one_of_many_tries_of_each_payment_is_found`, in both clients.
