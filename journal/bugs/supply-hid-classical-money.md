# `account supply` hid the classical money of further assets

**Found by** a tester of the manual. Nearly all of an added asset was under one Ed25519 key, and the command said that 0.0% rests on classical keys.

**Cause.** Its text showed only the figures of the first asset, and did not say so.

**Fix.** It says so, and has a table and a sum for each further asset. The JSON had those already, in `assets`.

**Test.** `the_supply_shows_each_assets_classical_money`.
