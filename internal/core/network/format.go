package network

import (
	"cmp"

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
	return min(cmp.Or(n.Format, delivery.Format2), delivery.NewestFormat)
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
