package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/tools/wallet"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestSuccessorOfVersion3RepaysStakesAndKeepsWallets(t *testing.T) {
	t.Chdir(t.TempDir())
	run := func(format string, arguments ...any) string {
		t.Helper()
		return runBinary(t, strings.Fields(fmt.Sprintf(format, arguments...))...)
	}
	first, manifest := startDevnet(t, "first", append(strings.Fields("--producers 1 --hosts 1 --epoch-duration 4s --bond-amount 5000 --unit INR --unit-decimals 2"), smallSizeFlags...)...)
	send := "wallet send --test-account 0 --to-test-account 1 --amount 250 --state-dir phone --dir %s --receipt %[1]s.bin"
	run(send, "first")
	run("keys new --role checker --name home --checkers 1 --dir home")
	run("stake bond --dir first --test-account 2 --node-dir home")
	// The phone misses an epoch.
	endpoint := client.NewEndpoint(manifest.Nodes[0].APIURL, nil)
	status, err := endpoint.GetStatus(t.Context())
	requireSuccess(t, err)
	waitUntil(t, "a later epoch begins", func() bool {
		latest, err := endpoint.GetStatus(t.Context())
		return err == nil && latest.Epoch > status.Epoch+1
	})
	first.terminate(t)

	producerName, hostName := manifest.Nodes[0].Name, manifest.Nodes[1].Name
	run("checker record stop --config first/%s/config.toml --dir statements --permanently", hostName)
	run("producer export --config first/%s/config.toml --dir export", producerName)
	const paths = "--set genesis_file=../genesis.json --set accounts_file=../accounts.bin --set peers_file=../peers.toml"
	run("keys new --role producer --name p --dir second/p --address 127.0.0.1:1 %s", paths)
	run("keys new --role checker --name h --checkers 40 --dir second/h --address 127.0.0.1:2 %s", paths)
	requireSuccess(t, os.Mkdir("public", 0o755))
	for _, name := range []string{"p", "h"} {
		requireSuccess(t, os.Link(fmt.Sprintf("second/%s/%[1]s.identity.json", name), "public/"+name+".identity.json"))
	}
	run("dkg deal --keys second/p/keys.json --public public")
	run("dkg finish --keys second/p/keys.json --public public")
	evidence := " --predecessor first/genesis.json --stop-statements statements --accept-revert-risk --predecessor-data first/" + producerName + "/data"
	run("genesis successor --name second --test-network --public public --dir second --state export%s", evidence)
	run("genesis verify --genesis second/genesis.json --accounts-file second/accounts.bin%s", evidence)
	requireSuccess(t, os.Link("second/genesis.json", "genesis.json"))
	requireRefusal(t, "hands that file over", strings.Fields("genesis verify --genesis genesis.json"+evidence)...)

	requireRefusal(t, "--predecessor-genesis", strings.Fields("wallet verify first.bin --genesis second/genesis.json --state-dir new-phone")...)

	_, manifest = startDevnet(t, "second")
	requireRefusal(t, "--handover", strings.Fields("wallet balance --test-account 0 --genesis genesis.json --state-dir phone --endpoints "+manifest.Nodes[0].APIURL)...)
	if output := run(send, "second"); !strings.Contains(output, "2.50 INR") {
		t.Errorf("the successor lacks its predecessor's unit:\n%s", output)
	}
	run("wallet verify first.bin --dir second --state-dir phone")
	waitUntil(t, "the stake is repaid", func() bool {
		var balance wallet.BalanceView
		runJSON(t, &balance, strings.Fields("wallet balance --dir second --test-account 2")...)
		return balance.Balance == protocol.TestAccountBalance
	})
	var stake wallet.StakeView
	if runJSON(t, &stake, strings.Fields("stake status --dir second --test-account 2")...); len(stake.Bonds) > 0 || stake.Earnings.Earned > 0 {
		t.Errorf("the owner has the bonds %+v and the earnings %+v, expected none", stake.Bonds, stake.Earnings)
	}
	run("audit --dir second%s", evidence)
}
