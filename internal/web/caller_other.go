//go:build !linux

package web

import "net/netip"

// fromOwner can't tell here who has made a connection.
func fromOwner(_, _ netip.AddrPort) bool { return true }
