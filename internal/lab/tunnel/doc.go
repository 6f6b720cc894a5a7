// Package tunnel lets a lab program carry IP packets itself.
package tunnel
