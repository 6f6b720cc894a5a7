#!/bin/bash
# Promise (files.md): a send "exits with 5 if /etc/fstab ... shows that part of the source is on a drive that is not mounted";
# (volunteers.md) with its disk in /etc/fstab, a relay "refuses to start, with exit code 5, while the disk is not mounted".
# fstab names the mount points by a path through a symlink, which mount(8) follows, as where /mnt or /home is a link into /var.
# Right: both exit 5, as when fstab has the real paths (CONTROL=1). Needs jq, and a mount namespace of its own.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; R=$N/relay-0; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -p); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
await() { for _ in $(seq 200); do eval "$1" && return; sleep .3; done; echo "never: $1"; exit 2; }
stop() { for n; do p=$(cat $n.pid 2>/dev/null || node $n pid); kill $p; await "[ ! -e /proc/$p/exe ]"; done; sleep .5; }
send() { id=$(as alice send "$@" --to bob --timeout 60s --json 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2; }
$B dev up --dir $N --relays 4 --time-scale 20 >/dev/null || exit 2; stop relay-0
mkdir -p film/reels $R/store/lots; echo notes >film/notes; ln -s $D mnt; top=$D/mnt; [ -z "$CONTROL" ] || top=$(realpath $D)
printf 'none %s tmpfs defaults 0 0\n' $top/film/reels $top/n/relay-0/store/lots >fstab; mount --bind fstab /etc/fstab || exit 2
mount $top/film/reels && mountpoint -q film/reels && umount film/reels || exit 2
timeout 3 $B relay run --dir $R; relay=$?
as alice send film --to bob --timeout 60s; sent=$?; umount /etc/fstab
echo "with the drives not mounted, send exits $sent, and the relay $( ((relay == 124)) && echo runs || echo exits $relay)"; ((relay == 5 && sent == 5))
