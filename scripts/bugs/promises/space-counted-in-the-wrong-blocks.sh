#!/bin/bash
# A share gives its transfer size (1 MiB) as f_bsize and counts its space in f_frsize (4 KiB), as POSIX has it and df reads it. Baton multiplies by f_bsize, and sees 256 times the space.
# A package of 30 MB is not refused on 10 MB: the download runs until the share is full. V4. Right: "not enough space" before the download. CONTROL=1 makes the two sizes equal.
# Needs root, for FUSE, and BATON_SRC for go-fuse.
. "${BUGS:?}/prelude.sh"
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s --json; }
cat > share.go <<'G'
package main

import (
	"os"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

type share struct{ fuse.RawFileSystem }

func (s share) StatFs(c <-chan struct{}, h *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	status := s.RawFileSystem.StatFs(c, h, out)
	if os.Getenv("CONTROL") == "" {
		out.Bsize = 1 << 20
	}
	return status
}

func main() {
	root, _ := fs.NewLoopbackRoot(os.Args[1])
	server, err := fuse.NewServer(share{fs.NewNodeFS(root, &fs.Options{})}, os.Args[2], &fuse.MountOptions{DirectMount: true})
	if err != nil {
		panic(err)
	}
	server.Serve()
}
G
go -C "${BATON_SRC:?}" build -o "$W/serve" "$W/share.go" || fail build
mkdir below share; mount -t tmpfs -o size=10M disk below || fail mount; ./serve "$W/below" "$W/share" & P=$!
"$B" dev up --dir net --relays 3 --users alice,bob >/dev/null 2>&1 && mountpoint -q share || fail "no network or share"
mkdir film; head -c 30000000 /dev/urandom | split -b 1000000 - film/frame; D=$(as alice send film --to bob 2>/dev/null | jq -r .delivery); [ ${#D} -gt 20 ] || fail send
df -h --output=size,avail share | xargs; as bob receive "$D" --out share >/dev/null 2>err; grep -m1 baton: err
grep -q 'not enough space' err && exit 0; grep -q 'no space left' err || fail receive
echo "FAULT: the download began, and has filled the share: $(df --output=pcent share | tail -1)"; exit 1
