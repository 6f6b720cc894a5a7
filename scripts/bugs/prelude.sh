# What the shell scripts share. Each begins with `. "${BUGS:?}/prelude.sh"`, and so in an empty folder, $W.
# `run` gives a script its own ports, mounts and processes, and removes all that it leaves. So no script cleans up.
# A machine may be slow at any moment: wait for a condition with `await` or `within`, and sleep only to let time pass.
# `jq -e` succeeds if it gets no input, as from a command that has failed. So `grep` its output instead.
# Fixed ports lie below 10000, where neither `dev up` nor an outgoing connection takes one.
B=${BATON:?} W=$(mktemp -d) && cd "$W" || exit 2
N=$W/net R=$W/net/relay-0 TIMEOUT=

# Verdicts and waits

fail() { echo "setup failed: $*"; exit 2; }
control() { [ -n "${CONTROL:-}" ]; }

# within SECONDS CONDITION succeeds as soon as the condition does.
within() {
  local _end=$((SECONDS + $1))
  until eval "$2"; do ((SECONDS < _end)) || { eval "$2"; return; }; sleep .1; done
}

# await CONDITION waits for a step of the setup.
await() { within 300 "$1" || fail "never: $1"; }

# ended PID holds once every thread has ended, and so has let go of its ports and locks.
ended() { ! grep -qs '^State:.[^ZX]' /proc/"$1"/task/*/status; }

# The network

up() { "$B" dev up --dir "$N" "$@" >/dev/null || fail "dev up"; }

# node NAME FIELD prints a field of cluster.json.
node() { jq -r ".nodes[] | select(.name == \"$1\").$2" "$N/cluster.json"; }
pid_of() { cat "$1.pid" 2>/dev/null || node "$1" pid; }

# start NAME FLAGS... runs a node again, with its log in NAME.log. It does not wait.
start() { "$B" "${1%%-*}" run --dir "$N/$1" "${@:2}" >>"$1.log" 2>&1 & echo $! >"$1.pid"; }

# settle NAME waits until a relay that was started answers, or has ended.
settle() { await "ended $(pid_of "$1") || \"\$B\" relay status --dir $N/$1 >/dev/null 2>&1"; }

# listed NAME waits until the record nodes list it.
listed() { await "\"\$B\" relay status --dir $N/$1 2>&1 | grep -q '^Roster *listed'"; }

end_nodes() {
  local name pid
  for name in "${@:2}"; do pid=$(pid_of "$name"); kill "-$1" "$pid"; await "ended $pid"; done
}
stop() { end_nodes TERM "$@"; }
crash() { end_nodes KILL "$@"; }

# relay FILTER [SECONDS] waits until a filter of jq holds for the status of $R, and fails if it never does.
relay() { local _filter=$1; within "${2:-120}" '[ "$("$B" relay status --dir "$R" --json 2>/dev/null | jq "$_filter")" = true ]'; }

# network FILTER [SECONDS] does the same for the status of the network.
network() { local _filter=$1; within "${2:-120}" '[ "$("$B" network status --dir "$N" --json 2>/dev/null | head -n 1 | jq "$_filter")" = true ]'; }

# change EPOCH FOLDER FLAGS... has all record nodes approve a change, and waits until they serve in that epoch.
change() {
  local dir
  "$B" network change --dir "${@:2}" >/dev/null || fail "network change"
  for dir in "$N"/record-?; do "$B" record approve --dir "$dir" "$2/next.json" >/dev/null || fail "record approve"; done
  await "\"\$B\" network status --dir $N/record-1 --json 2>/dev/null | jq 'all(.records[]; .epoch == $1 and .stage == \"serving\")' 2>/dev/null | grep -qx true"
}

# get PORT/PATH asks a node's --metrics address, or Prometheus.
get() { curl -s --noproxy '*' "127.0.0.1:$1"; }

# alerts JOB PORTS... prints the alerts of packaging/alerts.yml whose conditions hold, as Prometheus judges.
alerts() {
  local targets last
  targets=$(printf "'127.0.0.1:%s'," "${@:2}")
  echo "{global: {scrape_interval: 1s, evaluation_interval: 1s}, rule_files: ['$BATON_SRC/packaging/alerts.yml'], scrape_configs: [{job_name: $1, static_configs: [{targets: [$targets]}]}]}" >prom.yml
  prometheus --config.file prom.yml --storage.tsdb.path prom --web.listen-address 127.0.0.1:9090 >prom.log 2>&1 &
  await "get '9090/api/v1/query?query=sum(up)' | jq -r '.data.result[0].value[1]' 2>/dev/null | grep -qx $(($# - 1))" >&2
  judged() { get 9090/api/v1/rules | jq -r '[.data.groups[].lastEvaluation] | min'; }
  for _ in 1 2 3 4; do last=$(judged); await '[ "$(judged)" != "$last" ]' >&2; done
  get 9090/api/v1/alerts | jq -r '.data.alerts[].labels.alertname' | sort -u | xargs
  kill $!
}

# proxy ALLOWED DELAY starts an office's proxy for the script's own nodes, at $via. "" allows them all.
proxy() {
  python3 "$BUGS/proxy.py" "$@" >port 2>/dev/null &
  await '[ -s port ]'
  via=http://127.0.0.1:$(cat port)
}

# Users

# as USER ARGS... runs baton in that user's home, with --timeout $TIMEOUT if that is set.
as() { BATON_HOME=$N/users/$1 "$B" "${@:2}" ${TIMEOUT:+--timeout "$TIMEOUT"}; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
field() { tail -n 1 | python3 -c 'import json,sys; print(json.load(sys.stdin)[sys.argv[1]])' "$1"; }

# rnd BYTES FILE writes random bytes.
rnd() { mkdir -p "$(dirname "$2")"; head -c "$1" /dev/urandom >"$2"; }

# send ARGS... prints the id of Alice's delivery once that is safe, or fails.
send() { as alice send "$@" --json 2>>send.log | jq -r 'select(.safe).delivery' | grep .; }

# uploading PID LOG waits until that send has its delivery on record, and puts its id in $new.
uploading() {
  await "grep -qs ^uploading $2 || ended $1"
  new=$(awk '/^delivery /{print $2; exit}' "$2")
  await "ended $1 || BATON_HOME=$N/users/alice \"\$B\" status $new >/dev/null 2>&1"
  ! ended "$1" || fail "the send has ended: $(tail -n 2 "$2")"
}

# begin ARGS... starts a slow send of Alice's as $pid, whose delivery is $new.
begin() {
  : >log; BATON_HOME=$N/users/alice "$B" send "$@" --limit 400kB --timeout 90s >sent 2>log & pid=$!
  uploading $pid log; sleep 2
}

# interrupted ARGS... stops a send of Alice's with Ctrl-C, two seconds into its upload.
interrupted() { begin "$@"; kill -INT $pid; wait $pid; (($? == 130)) || fail "the send was not interrupted"; }

# killed FOLDER ARGS... kills a receive of Bob's at its first rename in that folder.
killed() {
  BATON_HOME=$N/users/bob strace -f -o trace -P "$W/$1" -e trace=renameat,renameat2 -e inject=renameat,renameat2:signal=KILL \
    "$B" receive "${@:2}" --timeout 60s >killed.log 2>&1
  [ $? = 137 ] || fail "no kill: $(tail -3 killed.log)"
}

# slow_renames DELAY prints the words that go before a command to hold it up after each rename, so that a script
# can act between two of them. The command keeps its process id.
slow_renames() { echo strace -D -f -qq -o /dev/null -e trace=/^rename -e "inject=/^rename:delay_exit=$1"; }

# The page

# page USER starts that user's page as $ui, and signs in.
page() {
  : >ui; BATON_HOME=$N/users/$1 "$B" ui --json >ui 2>/dev/null & ui=$!
  await "[ -s ui ] || ended $ui"
  url=$(head -n 1 ui | jq -r .url)
  token=$(api session "{\"key\":\"${url#*key=}\"}" | jq -r '.token // empty' | grep .) || fail "no page"
}

# api PATH [BODY] makes one of the page's calls.
api() { curl -sS --noproxy '*' -H "Authorization: Bearer ${token:-}" ${2:+-d "$2"} "${url%#*}api/$1"; }

# row FILTER prints the first row of the page's transfers, once a filter of jq holds for it.
row() { local _filter=$1; within 120 'api transfers | jq -c ".transfers[0] | select($_filter)" | grep .' || { api transfers >&2; false; }; }
