// Releasecheck checks a test network's promises through its public HTTP API while nodes fail under load.
// It is written from the documentation alone and shares no code with the nodes. See docs/release-check.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"
)

type options struct {
	directory, genesisFile, endpoints          string
	recordFile, checkFile, allowUnchecked      string
	walletProgram, typescriptPackage           string
	censorProgram, chaosProgram, skippedFaults string
	duration, settleTimeout                    time.Duration
	rate, seed, firstAccount, accountCount     uint64
}

func main() {
	o := &options{}
	flag.StringVar(&o.directory, "dir", "", "a running devnet, whose nodes are killed, paused and wiped")
	flag.StringVar(&o.genesisFile, "genesis", "", "the genesis of a network whose faults come from elsewhere")
	flag.StringVar(&o.endpoints, "endpoints", "", "with --genesis: the API URL of every node, separated by commas")
	flag.StringVar(&o.walletProgram, "wallet-program", "", "the bucketchain binary, whose wallet commands also pay, watch and read statements")
	flag.StringVar(&o.typescriptPackage, "typescript-package", "", "the directory of the built TypeScript package, which does the same in Node.js")
	flag.StringVar(&o.censorProgram, "censor-program", "", "with --dir: the bucketchain-chaos binary, which replaces every producer with a censor")
	flag.StringVar(&o.chaosProgram, "chaos-program", "", "with --dir: the bucketchain-chaos binary, which replaces every producer and host, and adds partitions and invalid buckets")
	flag.StringVar(&o.skippedFaults, "skip-faults", "", "with --dir: kinds of fault to omit, separated by commas")
	flag.StringVar(&o.recordFile, "record", "", "save the record to this file")
	flag.StringVar(&o.checkFile, "check", "", "check a saved record and contact no node")
	flag.StringVar(&o.allowUnchecked, "allow-unchecked", "", "promises that may have a count of 0, separated by commas")
	flag.DurationVar(&o.duration, "duration", time.Minute, "length of the load; with --dir, at least one round of faults")
	flag.DurationVar(&o.settleTimeout, "settle-timeout", time.Minute, "time allowed for recovery after a fault and after the load")
	flag.Uint64Var(&o.rate, "rate", 200, "operations started per second, while an account is idle")
	flag.Uint64Var(&o.seed, "seed", 1, "seed of the faults and of the operations")
	flag.Uint64Var(&o.firstAccount, "first-account", 0, "index of the first test account that sends")
	flag.Uint64Var(&o.accountCount, "account-count", 2000, "number of test accounts that send; nobody else may send from them meanwhile")
	flag.Parse()
	result, err := runCheck(o)
	if err == nil {
		encoder := json.NewEncoder(os.Stdout)
		encoder.SetIndent("", "  ")
		err = encoder.Encode(result)
	}
	if err != nil {
		log.Print(err)
		os.Exit(2)
	}
	if !result.Passed {
		os.Exit(1)
	}
}

func runCheck(o *options) (*summary, error) {
	var record *Record
	var err error
	if o.checkFile != "" {
		record, err = loadRecord(o.checkFile)
	} else if record, err = makeRecord(o); err == nil && o.recordFile != "" {
		err = saveRecord(o.recordFile, record)
	}
	if err != nil {
		return nil, err
	}
	log.Printf("checking %d requests", len(record.Calls))
	return checkRecord(record, strings.Split(o.allowUnchecked, ","))
}

func makeRecord(o *options) (*Record, error) {
	if (o.directory == "") == (o.genesisFile == "") || (o.genesisFile == "") != (o.endpoints == "") {
		return nil, errors.New("expected --dir, or --genesis with --endpoints, or --check")
	}
	if o.directory == "" && o.censorProgram+o.chaosProgram+o.skippedFaults != "" {
		return nil, errors.New("--censor-program, --chaos-program and --skip-faults require --dir")
	}
	if o.censorProgram != "" && o.chaosProgram != "" {
		return nil, errors.New("expected at most one of --censor-program and --chaos-program")
	}
	for kind := range strings.SplitSeq(o.skippedFaults, ",") {
		if kind != "" && !slices.Contains(faultKinds, kind) {
			return nil, fmt.Errorf("--skip-faults has %q, expected one of %v", kind, faultKinds)
		}
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var local *devnet
	genesisFile, urls := o.genesisFile, strings.Split(o.endpoints, ",")
	if o.directory != "" {
		var err error
		if local, err = loadDevnet(o.directory); err != nil {
			return nil, err
		}
		defer local.stopRestarted()
		genesisFile, urls = local.Genesis, nil
		for _, p := range local.Nodes {
			urls = append(urls, p.APIURL)
		}
	}
	genesisJSON, err := os.ReadFile(genesisFile)
	if err != nil {
		return nil, err
	}
	n, err := parseNetwork(genesisJSON)
	if err != nil {
		return nil, err
	}
	if o.rate < 1 || o.rate > 100_000 || o.accountCount < 1 || o.firstAccount+o.accountCount > n.Spec.AccountCount {
		return nil, fmt.Errorf("expected --rate %d from 1 to 100000, and --first-account %d plus --account-count %d within the %d genesis accounts",
			o.rate, o.firstAccount, o.accountCount, n.Spec.AccountCount)
	}
	r := newRecorder(n, genesisJSON, urls)
	if err := r.recordRun(ctx, o, local); err != nil {
		return nil, err
	}
	return r.record, ctx.Err()
}
