package main

import (
	"testing"

	"baton/internal/lab/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }
