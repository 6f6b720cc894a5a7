#!/bin/bash
# Bob receives files from Alice's key, sent with --keep 0. The operator then withdraws that key, as for a theft. Bob's `status` has no
# `from_withdrawn` and no warning not to trust the files. Right: both, as while the relays still keep the data (CONTROL=1: --keep 1d).
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W"
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
"$B" dev up --dir net --relays 4 >/dev/null 2>&1 || { echo "setup failed"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 30s 2>/dev/null; }
head -c 100000 /dev/urandom > f
keep=0s; [ "${CONTROL:-}" = 1 ] && keep=1d
id=$(as alice send f --to bob --keep $keep --json | jq -r .delivery); [ ${#id} = 64 ] || exit 2
as bob receive "$id" --out in >/dev/null || exit 2
for _ in $(seq 25); do [ "$(as bob status "$id" --json | jq .released)" = true ] && break; sleep 1; done
"$B" network withdraw --dir net alice >/dev/null || exit 2
as bob status "$id" --json > out || exit 2
jq -c '{state, released, from_withdrawn}' out; as bob status "$id" | grep '^warning'
[ "$(jq .from_withdrawn out)" = true ] && { echo ok; exit 0; }
echo "FAULT: the sender is withdrawn, and status does not say so"; exit 1
