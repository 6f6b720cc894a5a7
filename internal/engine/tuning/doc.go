// Package tuning holds every number that steers a transfer, each with its reason.
// The machines have no others but the limits of the formats.
package tuning
