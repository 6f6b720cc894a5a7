//go:build long

package long

// The tag adds the tests that start networks. It is off so that `go test ./...` takes minutes. CI turns it
// on, as should anyone who changes what those tests cover. See journal/quick-and-long-tests.md.
const tagged = true
