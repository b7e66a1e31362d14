#!/bin/sh
# Runs `node --home DIR` with the clock set back to the time of that home's genesis.
# It is called through a link, which lies beside a link to the program.
founded=$(sed -n 's/^ *"time_ms": \([0-9]*\)[0-9]\{3\},$/\1/p' "$3/genesis.json")
offset=$(printf %+d $((founded - $(date +%s))))
library=$(ls /usr/lib/*/faketime/libfaketimeMT.so.1) || exit
export FAKETIME="$offset" FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 NO_FAKE_STAT=1
LD_PRELOAD=$library exec "$0.program" "$@"
