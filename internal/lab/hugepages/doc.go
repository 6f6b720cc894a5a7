// Package hugepages speeds up the simulators, which mostly wait for memory. On a
// virtual machine nearly half of that wait is for page tables.
package hugepages
