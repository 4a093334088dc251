// Command kernelgen writes the assembly file that its argument names. Run it with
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
	case "ifma":
		generateField()
		generatePoints()
	case "avx2":
		generateFieldAVX2()
		generatePointsAVX2()
	case "multihash":
		generateSHA256()
		generateSHA512()
	default:
		log.Fatalf("the argument is %q, expected ifma, avx2 or multihash", flag.Arg(0))
	}
	Generate()
}
