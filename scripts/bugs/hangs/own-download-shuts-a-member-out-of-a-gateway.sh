#!/bin/bash
# No faults. Promise (docs/reference.md): with gateways, every command works where only port 443 is open.
# Twelve members download through a gateway that has 1,024 open files. Each then runs `baton inbox` beside the download, one after another.
# Right: all get their lists, as with a high limit (CONTROL=1). Needs root, nft, setpriv, prlimit and jq.
. "${BUGS:?}/prelude.sh"
office="setpriv --regid 4242 --clear-groups $B"; members=$(seq -s, -f u%g 12)
up --relays 12 --gateway 127.0.0.1:443 --users alice,$members
gateway=$(jq '.nodes[] | select(.role == "gateway").pid' $N/cluster.json); kill $gateway; await "ended $gateway"
$B gateway set --dir $N/gateway-0 --limit 60Mbit >/dev/null || exit 2
$([ "$CONTROL" ] || echo prlimit --nofile=1024) $B gateway run --dir $N/gateway-0 >log 2>&1 &
head -c 100000000 /dev/urandom >film
id=$(BATON_HOME=$N/users/alice $B send film --to $members --json --timeout 30s 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
nft 'table ip office { chain out { type filter hook output priority 0; meta skgid 4242 tcp dport != 443 reject with tcp reset; }; }' || exit 2
for user in ${members//,/ }; do BATON_HOME=$N/users/$user $office receive $id --out $user >$user.said 2>&1 & done
sleep 10
for user in ${members//,/ }; do
  BATON_HOME=$N/users/$user $office inbox --timeout 40s >said 2>&1
  case $? in 0) continue ;; 75) ;; *) cat said; exit 2 ;; esac
  tail -1 $user.said; tail -2 said | cut -c1-400
  echo "for 40 s, the download of $user keeps the same member's inbox from the record nodes"; exit 1
done
echo "every member gets the list"
