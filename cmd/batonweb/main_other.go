//go:build !js

// Batonweb is the recipient in a browser. It is built with GOOS=js and GOARCH=wasm.
package main

import "log"

func main() {
	log.Fatal("batonweb runs only in a browser: `baton network page` writes it with its page")
}
