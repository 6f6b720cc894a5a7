#!/bin/bash
# The shrinking network with disks on which the last nine relays have exactly two places for each lot. Only a lot's lowest-ranked holder
# may make way, so one lot can keep one copy beside another with three. It shows in about three runs of eight.
DISK=30000000 exec "${BUGS:?}/loss/shrinking-network-loses-data-beside-third-copies.sh"
