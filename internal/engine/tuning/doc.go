// Package tuning holds the main numbers that steer a transfer, each with its reason. A number that only one rule
// uses may stand beside that rule instead. Package sched defines the words flow, span, place and line.
package tuning
