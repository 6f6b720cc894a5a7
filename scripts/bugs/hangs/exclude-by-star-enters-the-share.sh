#!/bin/bash
# exclude-by-path-touches-the-share, with a second pattern that leads into the share. Right: the send is handed off. CONTROL=1 leaves that pattern out. Needs FUSE.
STAR=1 exec "$(dirname "$0")/exclude-by-path-touches-the-share.sh"
