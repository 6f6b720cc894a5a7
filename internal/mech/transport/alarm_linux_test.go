package transport

import (
	"io"
	"math/rand/v2"
	"testing"
	"time"
)

// A reader that waited for one byte too many would hang on some message.
func TestAReaderThatLetsBytesGatherGetsTheEndOfEachWrite(t *testing.T) {
	reader, writer := aheadPair(t)
	_ = reader.SetDeadline(time.Now().Add(time.Minute))
	random := rand.New(rand.NewPCG(1, 1))
	var gathered bool
	for range 300 {
		body := 1 + random.IntN(recordBytes)
		message := append([]byte{23, 3, 3, byte(body >> 8), byte(body)}, make([]byte, body)...)
		cut := random.IntN(len(message))
		go func() {
			_, _ = writer.Write(message[:cut])
			time.Sleep(100 * time.Microsecond)
			_, _ = writer.Write(message[cut:])
		}()
		expect(reader, len(message))
		reader.alarm.worth = aheadBytes
		if _, err := io.ReadFull(reader, make([]byte, len(message))); err != nil {
			t.Fatalf("%d bytes, cut at %d: %v", len(message), cut, err)
		}
		gathered = gathered || reader.alarm.extra > 0
	}
	if !gathered {
		t.Error("the socket never waited for more than a byte")
	}
}

func TestASlowFlowWakesItsReaderForEachPacket(t *testing.T) {
	a := alarm{worth: aheadBytes, since: time.Now().Add(-time.Second)}
	if a.rang(); a.worth > 1500 {
		t.Errorf("it waits for %d bytes", a.worth)
	}
}
