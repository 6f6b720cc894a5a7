#!/bin/bash
# A studio's four servers: three in the office, and one in a branch behind a slow line. The office has over half of the
# relays, so no promise rests on the branch (promises.md, "A region that goes").
# Right: the send ends about as soon as the office has its three copies, as at bb3da490.
# CONTROL=1: the slow server is in the office's region too. RATE and SIZE change the line and the package.
. "${BUGS:?}/prelude.sh"
up --relays 0 --records 1
for i in 0 1 2 3; do
  region=office line=(--uplink 100Mbit)
  if ((i == 3)); then control || region=branch; line=(--download-limit "${RATE:-2Mbit}" --uplink "${RATE:-2Mbit}"); fi
  "$B" network invite --dir "$N" --relay server-$i --region $region >invite-$i || fail invite
  start relay-$i --invite invite-$i --addr 127.0.0.1:$((7000 + i)) --capacity 2GB "${line[@]}"
done
network '.relays_up == 4' || fail "the relays are not up"
sleep 2
rnd "${SIZE:-20000000}" film.mov
began=$SECONDS
BATON_HOME=$N/users/alice timeout "${MOST:-40}" "$B" send film.mov --to bob --verbose >out 2>err; code=$?
grep -v 'falls out' err; grep -o 'err=.*' err | sort | uniq -c
for i in 0 1 2 3; do held+="$(ls "$N"/relay-$i/store/lots | grep -c '\.lot$') "; done
echo "exit $code after $((SECONDS - began)) s; signed lots by server: $held"
case $code in 0) exit 0 ;; 124) exit 1 ;; *) exit 2 ;; esac
