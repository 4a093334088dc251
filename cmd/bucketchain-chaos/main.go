// Command bucketchain-chaos runs fault scenarios and misbehaving nodes on test networks.
package main

import (
	"os"

	"github.com/sitarapay/bucketchain/internal/testing/chaos"
	"github.com/sitarapay/bucketchain/internal/tools/cli"
)

func main() { os.Exit(cli.Execute(chaos.NewRootCommand())) }
