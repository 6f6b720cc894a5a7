#!/bin/bash
# `for d in shoot/*/cam; do baton send $d --exclude /full/shoot/private; done`: the one named path is a folder that the pattern names, or that lies in what it names. All of it is sent with no word
# (S5; files.md: "A pattern that matches a folder matches all that is in it"). A lone file there is refused, and the same folder is skipped as one of several paths.
# Right: it stays out. CONTROL=1 names a second path.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 >/dev/null 2>&1 || bad "no network"
mkdir -p shoot/private/cam; echo secret > shoot/private/cam/secret.mov; echo film > a.mov; seen=; more=; [ -n "${CONTROL:-}" ] && more="a.mov --name rushes"
try(){ # PATH PATTERN
  rm -rf out; as alice send "$1" $more --exclude "$2" --to bob --again --timeout 60s --json >sent 2>err; [ $? = 2 ] && return; grep -i exclude err
  as bob receive "$(tail -1 sent | jq -r .delivery)" --out out --timeout 60s >/dev/null 2>&1 || bad "the receive"
  [ -n "$(find out -name secret.mov)" ] && seen+=" [$1 without ${2/$W//full}]"
}
try shoot/private/cam "$W/shoot/private"
try shoot/private/cam "$W/shoot/private/*"
try shoot/private "$W/shoot/private"
try shoot/private shoot/private/
[ -z "$seen" ] && { echo "it stayed out"; exit 0; }; echo "FAULT: Bob has the file:$seen"; exit 1
