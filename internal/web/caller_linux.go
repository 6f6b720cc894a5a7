package web

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
)

const socketTable = "/proc/net/tcp"

// loginURLsAreSafe reports whether a login URL is useless to another user who reads it on a command line.
func loginURLsAreSafe() bool {
	_, err := os.ReadFile(socketTable)
	return err == nil
}

// fromOwner reports whether the connection from caller to the page was made by whoever runs baton. Root counts,
// since it can read the home anyway, and so does the user who has logged in or called sudo, whose terminal has the
// login URL.
func fromOwner(caller, page netip.AddrPort) bool {
	login, _ := os.ReadFile("/proc/self/loginuid")
	owners := []string{"0", strconv.Itoa(os.Geteuid()), string(login), os.Getenv("SUDO_UID")}
	for range 3 { // a table that changes while it is read can skip a line
		sockets, err := os.ReadFile(socketTable)
		if err != nil {
			return true // the system does not say who owns a socket
		}
		mapped, _ := os.ReadFile("/proc/net/tcp6") // there may be no IPv6
		if user, found := userOf(string(sockets)+string(mapped), caller, page); found {
			return slices.Contains(owners, user)
		}
	}
	release, _ := os.ReadFile("/proc/sys/kernel/osrelease")
	return strings.Contains(strings.ToLower(string(release)), "microsoft") // under WSL the browser's socket is Windows's
}

// userOf finds the user of an open socket in the kernel's tables.
func userOf(tables string, local, remote netip.AddrPort) (user string, found bool) {
	const localField, remoteField, userField, inodeField = 1, 2, 7, 9
	for line := range strings.Lines(tables) {
		f := strings.Fields(line)
		// A closed socket has no inode, and is listed as root's.
		if len(f) > inodeField && f[inodeField] != "0" && socketAddress(f[localField]) == local && socketAddress(f[remoteField]) == remote {
			return f[userField], true
		}
	}
	return "", false
}

// socketAddress parses an address from the kernel's tables: 32-bit words in the machine's byte order and a port, all
// in hex. It returns the zero value for any other text.
func socketAddress(text string) netip.AddrPort {
	var words []byte
	var port uint16
	if _, err := fmt.Sscanf(text, "%x:%x", &words, &port); err != nil {
		return netip.AddrPort{}
	}
	for word := words; len(word) >= 4; word = word[4:] {
		binary.NativeEndian.PutUint32(word, binary.BigEndian.Uint32(word))
	}
	addr, _ := netip.AddrFromSlice(words)
	return netip.AddrPortFrom(addr.Unmap(), port)
}
