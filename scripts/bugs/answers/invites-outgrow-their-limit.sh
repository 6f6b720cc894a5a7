#!/bin/bash
# Each invite and each link carries the whole chain of epochs, and each epoch repeats every invite key. 64 keys are allowed, one change each, and then renewed. Far below
# 1,000 epochs `network invite` exits 0 with an invite that `join` calls damaged, so nobody can join again (O11, A10). Right: it joins, as with CONTROL=1 (ten changes). Takes four minutes.
. "${BUGS:?}/prelude.sh"
up --relays 3
for e in $(seq $([ -n "$CONTROL" ] && echo 10 || echo 140)); do
  k=$((e%64)); [ -e key$k ] || "$B" network inviter --dir guild$k net/network.json >key$k || fail inviter
  until "$B" network change --dir net --add-inviter volunteers-guild-$k=$(cat key$k) --roles relay,user >/dev/null 2>err; do [ $SECONDS -lt 800 ] || fail "$(cat err)"; sleep .1; done
  J=; for i in 0 1 2 3 4; do "$B" record approve --dir net/record-$i net/next.json >/dev/null 2>&1 & J="$J $!"; done; wait $J
  [ $((e%10)) = 0 ] || continue
  network ".epoch==$e and .records_up==5" || fail "epoch $e"
  "$B" network invite --dir net --user u$e >invite || { echo "right: refused"; exit 0; }
  as u$e join invite --timeout 30s >/dev/null 2>err; rc=$?; echo "epoch $e, $SECONDS s: the invite has $(wc -c <invite) bytes, and join exits $rc"
  [ $rc = 0 ] || { [ $rc = 75 ] && fail join; echo "FAULT: $(head -1 err)"; exit 1; }
done
echo "right: every invite works"; exit 0
