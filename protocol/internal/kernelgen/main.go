// Command kernelgen writes the AVX-512 assembly of the package that its argument names. Run it with
// "go generate ./protocol/internal/...". It is a separate module, so that the product does not depend on avo.
package main

import (
	"flag"
	"log"

	. "github.com/mmcloughlin/avo/build"
)

func main() {
	flag.Parse()
	ConstraintExpr("!purego")
	switch flag.Arg(0) {
	case "ed25519ifma":
		generateField()
		generatePoints()
	case "multihash":
		generateSHA256()
		generateSHA512()
	default:
		log.Fatalf("package is %q, expected ed25519ifma or multihash", flag.Arg(0))
	}
	Generate()
}
