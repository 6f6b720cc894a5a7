package main

import (
	"testing"

	"baton/internal/lab/kit/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }
