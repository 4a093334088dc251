// Command list-transfers prints request bodies for POST /v1/inclusion-lists, one a line, on the chain of the genesis
// file that its argument names. The senders have no funds, so only a list brings a transfer into a block.
package main

import (
	"encoding/json"
	"log"
	"os"

	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

const transferCount = 4096

func main() {
	_, chain, err := genesis.Load(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	for index := range uint64(transferCount) {
		transfer := byzantine.NewJunkTransfer(chain, index)
		if err := json.NewEncoder(os.Stdout).Encode(map[string][]byte{"transaction": protocol.Encode(&transfer)}); err != nil {
			log.Fatal(err)
		}
	}
}
