#!/bin/bash
# A firewall shuts the port of the network's only gateway. Promise (docs/operators.md): `doctor --dir` checks a node's connections, and exits 1 on a problem.
# Right: it exits 1, as it does for a record node whose port is shut (CONTROL=1). Needs jq and nft.
. "${BUGS:?}/prelude.sh"
up --relays 3 --gateway 127.0.0.1:4441
role=gateway; [ -n "$CONTROL" ] && role=record
read -r name addr < <(jq -r "first(.nodes[] | select(.role == \"$role\")) | .name + \" \" + .addr" $N/cluster.json)
$B doctor --dir $N/$name >/dev/null || exit 2
[ "$(ls /proc/sys/net/ipv4/conf | xargs)" = "all default lo" ] || { echo "run this in a network namespace of its own"; exit 2; }
nft "add table inet cut; add chain inet cut in { type filter hook input priority 0; }; add rule inet cut in tcp dport ${addr##*:} reject with tcp reset" || exit 2
$B doctor --dir $N/$name >said 2>&1; code=$?; grep -v ^ok said
echo "nobody can reach the $role, and doctor exits $code"; [ $code = 1 ]
