package lines

import (
	"encoding/binary"
	"testing"
)

func TestABundleCountsTheHeadersOfEachOfItsPackets(t *testing.T) {
	bundle := make([]byte, prefixBytes+52+2*1448+100)
	bundle[prefixBytes], bundle[prefixBytes+20+12] = 0x45, 8<<4
	if got := wireBytes(bundle); got != len(bundle)-prefixBytes {
		t.Errorf("one packet takes %d bytes", got)
	}
	bundle[1] = 1
	binary.NativeEndian.PutUint16(bundle[4:], 1448)
	if got := wireBytes(bundle); got != 2*1500+152 {
		t.Errorf("three packets take %d bytes", got)
	}
}
