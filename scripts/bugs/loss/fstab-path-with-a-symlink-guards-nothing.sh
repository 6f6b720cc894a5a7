#!/bin/bash
# Promise (files.md): a send "exits with 5 if /etc/fstab ... shows that part of the source is on a drive that is not mounted";
# (volunteers.md) with its disk in /etc/fstab, a relay "refuses to start, with exit code 5, while the disk is not mounted".
# fstab names the mount points by a path through a symlink, which mount(8) follows, as where /mnt or /home is a link into /var.
# Right: both exit 5, as when fstab has the real paths (CONTROL=1). Needs jq, and a mount namespace of its own.
. "${BUGS:?}/prelude.sh"
send() { id=$(as alice send "$@" --to bob --timeout 60s --json 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2; }
up --relays 4 --time-scale 20; stop relay-0
mkdir -p film/reels $R/store/lots; echo notes >film/notes; ln -s $W mnt; top=$W/mnt; [ -z "$CONTROL" ] || top=$(realpath $W)
printf 'none %s tmpfs defaults 0 0\n' $top/film/reels $top/net/relay-0/store/lots >fstab; mount --bind fstab /etc/fstab || exit 2
mount $top/film/reels && mountpoint -q film/reels && umount film/reels || exit 2
timeout 60 $B relay run --dir $R >log 2>&1; relay=$?; cat log
grep -q 'others can call this relay' log && { echo "the relay has started without its drive, and exits $relay"; exit 1; }
as alice send film --to bob --timeout 60s; sent=$?; umount /etc/fstab
echo "with the drives not mounted, send exits $sent, and the relay $( ((relay == 124)) && echo runs || echo exits $relay)"; ((relay == 5 && sent == 5))
