#!/bin/bash
# Plain use. A team of Bob and Carol is revoked. Bob then gets a link, and the team's name goes to Carol and Dan. Bob and Dan sign, so the delivery is delivered, and its data is deleted.
# Bob's part of the record now has Carol's new seat but not Dan's, so she seems awaited for good: his `status`, `inbox` and proof say `expired` of a delivery that has no expiry (R6, N6's kind).
# The release da7122e said `delivered`. Right: `delivered`. CONTROL=1 gives the name to Dan alone.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; P=; CONTROL=${CONTROL:-}
trap '[ -n "$P" ] && kill -9 $P 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
send(){ D=$(as alice send "$@" --timeout 60s --json | tee "$W/sent" | tail -1 | jq -r .delivery); [ ${#D} = 64 ] || bad "the send"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dan >/dev/null 2>&1 || bad "no network"
ok(){ as "$@" >/dev/null 2>err || bad "$*: $(tail -1 err)"; }
echo film > f; send f --to-any post=bob,carol --keep 2s; team=carol,dan; [ -z "$CONTROL" ] || team=dan
ok alice revoke $D --to post; L=$(as alice add $D --to-link Editor --json 2>err | jq -r "..|.link?|strings" | awk "length>40" | head -1); [ -n "$L" ] || bad "the link"; ok alice add $D --to-any post=$team
ok bob receive "$L" --out b; ok dan receive $D --out d
for _ in $(seq 40); do [ "$(as alice status $D --json | jq .released)" = true ] && break; sleep 1; done
[ "$(as alice status $D --json | jq -c '[.standing,.released]')" = '["delivered",true]' ] || bad "no release"
ok bob proof $D --out proof; as bob status $D; as bob inbox; "$B" verify proof --network net/network.json 2>/dev/null | grep '^state'
said=$(as bob status $D --json | jq -r .standing); [ "$said" = delivered ] && { echo "Bob is told that it is delivered"; exit 0; }
echo "FAULT: the sender sees delivered, and Bob, who has signed and is not revoked, sees $said"; exit 1
