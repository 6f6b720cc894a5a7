// Receive gets a delivery through the Go package, with none of the command's tuning of the runtime.
// scripts/true-size times it.
//
//	BATON_HOME=HOME receive DELIVERY FOLDER
package main

import (
	"context"
	"log"
	"os"

	"baton"
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: receive DELIVERY FOLDER")
	}
	client, err := baton.Open(os.Getenv("BATON_HOME"))
	if err != nil {
		log.Fatal(err)
	}
	_, err = client.Receive(context.Background(), os.Args[1], baton.ReceiveOptions{Out: os.Args[2]})
	if client.Close(); err != nil {
		log.Fatal(err)
	}
}
