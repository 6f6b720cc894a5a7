//go:build page

package site

import (
	"context"
	_ "embed"
)

// scripts/release supplies these two files.
var (
	//go:embed baton.wasm.bin
	builtModule []byte
	//go:embed wasm_exec.js
	builtRuntime []byte
)

func program(context.Context) (module, runtime []byte, _ error) {
	return builtModule, builtRuntime, nil
}
