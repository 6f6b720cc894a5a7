#!/bin/bash
# /etc/fstab lists a share, and a second mount point inside it (WAY=link: it names the share by a symlink). The share hangs. Nothing of baton is on it.
# Promise (S13): a send ends whenever it reaches enough relays. Right: a local folder is sent, and a relay starts, as with only the share in the table (CONTROL=1).
# Needs jq and bindfs.
. "${BUGS:?}/prelude.sh"
send() { id=$(as alice send "$@" --to bob --timeout 60s --json 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2; }
up --relays 4 --time-scale 20; stop relay-0
mkdir -p film/empty disk/archive nas; echo notes >film/notes; ln -s nas link
bindfs -f -o attr_timeout=0,entry_timeout=0 disk nas & share=$!; await "mountpoint -q nas"
if [ -n "$CONTROL" ]; then points=$W/nas; elif [ "$WAY" = link ]; then points=$W/link; else points="$W/nas $W/nas/archive"; fi
printf 'none %s tmpfs defaults 0 0\n' $points >fstab; mount --bind fstab /etc/fstab || exit 2
kill -STOP $share; start relay-0
BATON_HOME=$N/users/alice timeout -s KILL 45 $B send film --to bob --timeout 20s >said 2>&1; sent=$?
within 30 "timeout -s KILL 15 $B relay status --dir $R 2>&1 | grep -q '^Roster *listed'"; relay=$?
kill -CONT $share; umount /etc/fstab; umount -l nas; tail -n 2 said
echo "the send exits $sent (137: killed after 45 s), and the relay $( ((relay)) && echo never started || echo started)"
((sent == 137)) || grep -q "files at film do not answer" said && exit 1; ((sent == 0 && relay == 0)) || exit 2
