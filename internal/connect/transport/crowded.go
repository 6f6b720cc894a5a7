package transport

import "context"

type crowdedKey struct{}

// WhenCrowded returns a context whose dials call crowded if a proxy or the gateways have no room for them. It is told
// how many connections those allow.
func WhenCrowded(ctx context.Context, crowded func(conns int)) context.Context {
	return context.WithValue(ctx, crowdedKey{}, crowded)
}

func noteCrowded(ctx context.Context, conns int) {
	if crowded, has := ctx.Value(crowdedKey{}).(func(int)); has && ctx.Err() == nil {
		crowded(conns)
	}
}
