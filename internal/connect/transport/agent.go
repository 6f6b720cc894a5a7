package transport

import (
	"context"
	"strconv"
	"strings"

	"baton/internal/core/delivery"
)

// agentPrefix and the newest format that a program knows are its name in each call.
const agentPrefix = "baton/"

var userAgent = agentPrefix + strconv.Itoa(int(delivery.NewestFormat))

// agentKey holds the name of a caller whose name is not userAgent.
type agentKey struct{}

// IsNameless reports whether a request came from a program that does not name itself, as none did up to commit b613c1b.
func IsNameless(request context.Context) bool { return request.Value(agentKey{}) == "" }

// CallersFormat returns the newest format that the program which made a request knows. One that names none knows format 2.
func CallersFormat(request context.Context) delivery.Format {
	agent, other := request.Value(agentKey{}).(string)
	if !other {
		return delivery.NewestFormat
	}
	newest, _ := strconv.Atoi(strings.TrimPrefix(agent, agentPrefix))
	return max(delivery.Format(newest), delivery.Format2)
}
