// Command shop is an example of a merchant's backend. It issues payment requests, learns of payments from the webhooks of
// 'bucketchain notify', and reconciles its orders with a proved statement. It holds no key. run.sh shows a whole day.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	webhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/protocol"
)

const maxBodySize = 1 << 16

type shop struct {
	address protocol.Address
	light   *client.Client
	// database stands in for the merchant's own. Its writes are atomic and durable.
	database *client.FileStore
	webhook  *webhooks.Webhook
}

func main() {
	var s shop
	var genesisHash protocol.Hash
	flag.TextVar(&genesisHash, "genesis-hash", genesisHash, "the pinned chain")
	address := flag.String("address", "", "the shop's account")
	endpoints := flag.String("endpoints", "", "API URLs, separated by commas")
	directory := flag.String("dir", "shop", "the directory of the orders and the client's state")
	secretPath := flag.String("secret-file", "", "the file with the notifier's secret")
	listenAddress := flag.String("listen", "127.0.0.1:0", "host:port of the shop, which has no authentication")
	flag.Parse()

	s.address = exitOnError(protocol.ParseChecksummedAddress(*address))
	s.webhook = exitOnError(webhooks.NewWebhook(strings.TrimSpace(string(exitOnError(os.ReadFile(*secretPath))))))
	s.database = exitOnError(client.OpenFileStore(filepath.Join(*directory, "orders")))
	store := exitOnError(client.OpenFileStore(filepath.Join(*directory, "chain")))
	s.light = exitOnError(client.Open(context.Background(), client.Config{GenesisHash: genesisHash, Endpoints: strings.Split(*endpoints, ","), Store: store}))

	http.Handle("PUT /orders/{reference}", handler(s.createOrder))
	http.Handle("GET /orders/{reference}", handler(s.getOrder))
	http.Handle("POST /webhook", handler(s.receivePayment))
	http.Handle("GET /reconciliation", handler(s.reconcileOrders))
	listener := exitOnError(net.Listen("tcp", *listenAddress))
	fmt.Printf("http://%s\n", listener.Addr())
	log.Fatal((&http.Server{Handler: http.MaxBytesHandler(http.DefaultServeMux, maxBodySize), ReadTimeout: time.Minute}).Serve(listener))
}

func exitOnError[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// handler answers with its result as JSON. After an error, the notifier repeats its request.
type handler func(*http.Request) (any, error)

func (h handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	result, err := h(request)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	encoder := json.NewEncoder(writer)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(result) // The caller has disconnected, and repeats its request.
}
