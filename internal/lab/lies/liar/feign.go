package liar

import (
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/lab/lies/front"
)

// feign serves what it holds. It takes every order and carries none out, and says
// for ever that it is fetching all lots of the first stripe. It leaves a lot out
// of each answer that is no audit, so that it always seems to have just finished one.
func feign(l *liar) {
	const stripeLots = 70
	var lots []int
	for lot := range stripeLots {
		lots = append(lots, lot)
	}
	l.front.OnOrder(func(_ identity.ID, _ statement.Grant, ordered delivery.LotSet) delivery.LotSet { return ordered })
	l.front.BendProbeAnswers(func(probe front.Probe, answer *front.ProbeAnswer) {
		record, _ := signed.Decode[custody.Record](answer.Record)
		if len(probe.Spots) == 0 && record.Lots.Len() > 0 {
			record.Lots = record.Lots.Without(delivery.Lots(record.Lots.At(0)))
			answer.Record = l.actor.Sign(record)
		}
		answer.Filling = delivery.Lots(lots...)
	})
}
