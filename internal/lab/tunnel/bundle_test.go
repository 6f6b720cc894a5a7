package tunnel

import (
	"encoding/binary"
	"testing"
)

func TestABundleCountsTheHeadersOfEachOfItsPackets(t *testing.T) {
	bundle := make([]byte, PrefixBytes+52+2*1448+100)
	bundle[PrefixBytes], bundle[PrefixBytes+20+12] = 0x45, 8<<4
	if got := WireBytes(bundle); got != len(bundle)-PrefixBytes {
		t.Errorf("one packet takes %d bytes", got)
	}
	bundle[1] = 1
	binary.NativeEndian.PutUint16(bundle[4:], 1448)
	if got := WireBytes(bundle); got != 2*1500+152 {
		t.Errorf("three packets take %d bytes", got)
	}
}
