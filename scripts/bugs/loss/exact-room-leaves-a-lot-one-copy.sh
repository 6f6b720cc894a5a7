#!/bin/bash
# The shrinking network with disks on which the last nine relays have exactly two places for each lot. Only one of a lot's three holders
# may make way, and it may hold the needy lot itself. So one lot can keep one copy beside another with three, in about one run of nine (reasoned).
DISK=30000000 exec "${BUGS:?}/loss/shrinking-network-loses-data-beside-third-copies.sh"
