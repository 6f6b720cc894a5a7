#!/bin/bash
# In her projects folder Alice runs `send shows/film --exclude "$PWD/**/*.key"` or `--exclude 'shows/**/*.key'`. A shell with globstar matches every key there, and files.md says that ** is any depth,
# "the same" for a full path "also with wildcards in its beginning". The keys are sent, with no word (S5). Right: Bob gets no key, or the send fails. CONTROL=1 puts the ** after the package's name.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 >/dev/null 2>&1 || exit 2
mkdir -p shows/film/a/b; for f in x.key a/y.key a/b/z.key cut.mov; do echo "$f" > shows/film/$f; done
patterns=("$W/**/*.key" 'shows/**/*.key'); [ -z "${CONTROL:-}" ] || patterns=("$W/shows/film/**/*.key" 'shows/film/**/*.key')
for i in 0 1; do
  id=$(as alice send shows/film --to bob --again --exclude "${patterns[i]}" --timeout 60s --json 2>err | jq -r .delivery); [ -n "$id" ] || continue
  as bob receive "$id" --out out$i --timeout 60s >/dev/null 2>&1 || exit 2
done
got=$(find out* -name '*.key' | xargs); [ -z "$got" ] || { echo "FAULT: Bob has $got"; exit 1; }; echo "no key was sent"
