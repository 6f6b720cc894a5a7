package network

import (
	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/signed"
)

// formatField is the optional field of an [Epoch] that holds its Format. Relays that don't know it still follow the
// epoch, and so go on serving what they have.
const formatField = 1

// Offers returns the format of the offers that this program makes in n's epoch, and the newest that it admits.
func (n *Network) Offers() delivery.Format {
	return min(max(n.Format, n.began(), delivery.Format2), delivery.NewestFormat)
}

// OffersAfter returns the format that is in force once draft has followed n.
func (n *Network) OffersAfter(draft Epoch) delivery.Format { return max(n.Offers(), draft.Format) }

// began returns the first epoch's format, or 0.
func (n *Network) began() delivery.Format {
	first := n.First()
	return max(first.Format, delivery.Format(first.recalled.Load()))
}

// Recall stores that the network began with a format, if this copy of its file has an earlier one. A program that
// did not know the format drops it from the file. Nobody has signed it, so the caller must trust its source.
func (n *Network) Recall(format delivery.Format) error {
	n.mu.Lock() // as in [Network.keepGateways]
	defer n.mu.Unlock()
	if next := n.next.Load(); next != nil {
		return next.Recall(format)
	}
	first := n.First()
	if format <= first.Offers() || format > delivery.NewestFormat {
		return nil
	}
	before := first.recalled.Swap(int64(format))
	if h := first.holder.Load(); h != nil {
		if err := (*h).Keep(n); err != nil {
			first.recalled.Store(before)
			return err
		}
	}
	return nil
}

// stored returns the first epoch as a file or an invite has it.
func (n *Network) stored() *Network {
	first := n.First().withoutChain()
	first.Format = n.began()
	return first
}

// Optional implements [signed.Extended].
func (e Epoch) Optional() signed.Fields {
	if e.Format == 0 {
		return nil
	}
	return signed.Fields{formatField: codec.Encode(e.Format)}
}

// formatIn returns the format that a signed epoch turns on, or 0.
func formatIn(m signed.Message) delivery.Format {
	format, _ := codec.Decode[delivery.Format](signed.OptionalIn(m)[formatField]) // [CheckKnownEpoch] refuses any other value
	return format
}

// CheckKnownEpoch reports whether this program knows all that a signed epoch says.
func CheckKnownEpoch(m signed.Message) error {
	if format := formatIn(m); format >= delivery.Format3 && format <= delivery.NewestFormat {
		return signed.CheckKnown(m, formatField)
	}
	return signed.CheckKnown(m)
}

// CheckFormat reports, with class [fault.Usage], why the next epoch can't turn a format on.
func (n *Network) CheckFormat(format delivery.Format) error {
	switch {
	case format > delivery.NewestFormat:
		return fault.Usage.Errorf("this program knows no format %d; its newest is %d", format, delivery.NewestFormat)
	case format <= n.Offers():
		return fault.Usage.Errorf("the network's new deliveries are of format %d already, and it can't go back", n.Offers())
	}
	return nil
}
