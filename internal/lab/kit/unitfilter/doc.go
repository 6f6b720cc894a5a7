// Package unitfilter runs a test's nodes under the system call filter of the packaged
// systemd units, without systemd. A call that the units forbid then kills the node, as it would there.
package unitfilter
