package epochs_test

import (
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	"baton/internal/lab/kit/console"
)

// The former key may be a thief's, and a page can read deliveries.
func TestANewRootKeyTakesThePageOut(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 1}, func(c console.Console) {
		const page = "https://files.example.com/"
		named := func() bool { return strings.Contains(c.Do("operator network page --dir $net"), page) }
		c.Do("operator network page --dir $net --address", page)
		console.Equal(c, "whether the page is named", named(), true)
		registry{c}.change("$net", "--new-key")
		console.Equal(c, "whether it is named under the new key", named(), false)
		c.Do("operator network gateways --dir $net")
		console.Equal(c, "whether it is named once the gateways are signed again", named(), false)
		c.Do("operator network page --dir $net --address", page)
		console.Equal(c, "whether it is named again", named(), true)
	})
}
