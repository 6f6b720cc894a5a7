//go:build !linux

package transport

import "net"

func readAhead(conn net.Conn, _ *Link) net.Conn { return conn }

func hasAhead(net.Conn) bool { return false }

func expect(net.Conn, int) {}
