package lines

import "encoding/binary"

// A bundle is a prefix, and an IPv4 packet that may stand for many.
const (
	prefixBytes = 10
	bundleBytes = prefixBytes + 1<<16
)

// wireBytes returns what the packets of a bundle take of a line, each with its headers.
func wireBytes(bundle []byte) int {
	packet := bundle[prefixBytes:]
	if bundle[1] == 0 { // it is not to be cut
		return len(packet)
	}
	ipBytes, segmentBytes := int(packet[0]&0xf)*4, int(binary.NativeEndian.Uint16(bundle[4:]))
	headers := ipBytes + int(packet[ipBytes+12]>>4)*4
	payload := len(packet) - headers
	return payload + headers*((payload+segmentBytes-1)/segmentBytes)
}
