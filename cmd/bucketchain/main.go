// Command bucketchain runs producers and checker hosts, and the tools around them.
package main

import (
	"os"

	"github.com/sitarapay/bucketchain/internal/tools/cli"
)

func main() { os.Exit(cli.Execute(cli.NewRootCommand())) }
