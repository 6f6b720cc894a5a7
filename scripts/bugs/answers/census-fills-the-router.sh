#!/bin/bash
# 40 sound relays, and a sender behind a "router" (nft) that carries 32 connections. Its send ends well there. But `custody` keeps a connection to each
# holder that it has asked, fills the router, and says `unknown` with 0 copies. The same send run again does so too, and then reaches nobody, so that
# --timeout ends it (L5, S7, C9, U5). Right: both say safe. CONTROL=1 has no router. Needs root, nft, setpriv and jq.
. "${BUGS:?}/prelude.sh"
home() { # each command finds the router empty
	[ -n "$CONTROL" ] || nft "add table ip home; delete table ip home; add table ip home; add chain ip home out { type filter hook output priority 0; }; add rule ip home out meta skgid 4242 ct state new ct count over 32 drop" || exit 2
	BATON_HOME=$N/users/alice setpriv --regid 4242 --clear-groups timeout 200 $B "$@" --json 2>said | tail -1
}
up --relays ${RELAYS:-40}
head -c 5000000 /dev/urandom >f; id=$(home send f --to bob --timeout 60s | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2; sleep 3
[ "$(BATON_HOME=$N/users/alice $B custody $id --json 2>/dev/null | tail -1 | jq -r .verdict)" = safe ] || exit 2
for try in 1 2 3; do seen=$(home custody $id | jq -c '{verdict,min_copies,silent_holders}'); echo "custody: $seen"; [[ $seen = *safe* ]] || wrong=1; done
began=$SECONDS; safe=$(home send f --to bob --timeout ${WAIT:-40s} | jq .safe)
echo "the same send, after $((SECONDS - began)) s: safe: ${safe:-no}; $(grep -v hint said | tail -1 | cut -c1-200)"
[ -z "$wrong" ] && [ "$safe" = true ]
