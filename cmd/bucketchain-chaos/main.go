// Command bucketchain-chaos runs fault scenarios and misbehaving nodes on test networks.
package main

import (
	"os"

	"github.com/sitarapay/bucketchain/internal/chaos"
	"github.com/sitarapay/bucketchain/internal/cli"
)

func main() { os.Exit(cli.Execute(chaos.NewRootCommand())) }
