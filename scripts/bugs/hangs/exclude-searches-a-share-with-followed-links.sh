#!/bin/bash
# exclude-searches-an-excluded-share, with --follow-links. Right: the send does not touch the share. CONTROL=1 writes the second pattern as '*.tmp'. Needs FUSE.
FOLLOW=1 exec "$(dirname "$0")/exclude-searches-an-excluded-share.sh"
