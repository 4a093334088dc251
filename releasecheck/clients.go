package main

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	commandBatch     = "send-batch"
	commandWatch     = "watch"
	commandStatement = "statement"
	// clientFunds is what each client's new account gets before its first order.
	clientFunds = 10_000_000
	// clientTimeout bounds each process of a client. It exceeds every injected outage.
	clientTimeout = 40 * time.Second
	// expiryTimeout bounds a process that waits for its transfer to expire.
	expiryTimeout = 8 * time.Second
)

//go:embed phone.mjs
var phoneScript []byte

// lightClient runs one of the product's wallets as processes. It owns a new account, which pays, watches and reads statements.
type lightClient struct {
	*recorder
	index        int
	accountIndex uint64
	directory    string
	// program is the argument vector before the command.
	program []string
	// endpoints are the values of --endpoints: the URLs of producers or gateways, and then any of hosts.
	endpoints []string
	// devices, if any, pay this account's orders in its place. Each has its own directory.
	devices []*lightClient
}

// createClients returns a client of each configured program for the producers, and another for the gateways.
// The last client has a device with the program and the endpoints of each other one.
func (r *recorder) createClients(o *options, directory string) (clients []*lightClient, err error) {
	scriptFile, hosts := filepath.Join(directory, "phone.mjs"), r.joinURLs(roleChecker)
	addClient := func(name, role string, program ...string) {
		// The index is beyond every genesis, and differs among runs with one seed.
		c := &lightClient{r, len(clients), 1<<40 + rand.Uint64N(1<<40), filepath.Join(directory, name), program, []string{r.joinURLs(role), hosts}, nil}
		r.record.Clients = append(r.record.Clients, Client{Name: name, Address: deriveAddress(c.accountIndex), EndpointRole: role})
		clients, err = append(clients, c), errors.Join(err, os.Mkdir(c.directory, 0o700))
	}
	for _, role := range []string{roleProducer, roleGateway} {
		urls := r.joinURLs(role)
		if urls != "" && o.walletProgram != "" {
			addClient("go-"+role, role, o.walletProgram, "wallet")
		}
		if urls != "" && o.typescriptPackage != "" {
			addClient("typescript-"+role, role, "node", scriptFile, o.typescriptPackage)
		}
	}
	if models := clients; len(models) > 0 {
		addClient("devices", r.record.Clients[0].EndpointRole, models[0].program...)
		err = errors.Join(err, clients[len(models)].addDevices(models))
	}
	return clients, errors.Join(err, os.WriteFile(scriptFile, phoneScript, 0o600))
}

func (r *recorder) joinURLs(role string) string {
	var urls []string
	for _, node := range r.listNodes(role) {
		urls = append(urls, r.record.Nodes[node].URL)
	}
	return strings.Join(urls, ",")
}

// prepareClients stores each watch's position, and only then funds the clients' and the censored accounts from the first sending account.
func (r *recorder) prepareClients(ctx context.Context, o *options, clients []*lightClient) error {
	failures := make([]error, len(clients))
	forEachConcurrently(len(clients), len(clients), func(index int) {
		if run := clients[index].catchUpWatch(ctx); run.ExitCode != 0 {
			failures[index] = fmt.Errorf("%s: %s", r.record.describeRun(run), run.Error)
		}
	})
	var addresses []Hash
	for _, client := range r.record.Clients {
		addresses = append(addresses, client.Address)
	}
	for index := uint64(0); r.record.HasCensors && index < censoredAccountCount; index++ {
		addresses = append(addresses, deriveAddress(firstCensoredAccount+index))
	}
	if err := errors.Join(failures...); err != nil || len(addresses) == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, o.settleTimeout)
	defer cancel()
	w := r.createWallet(o, o.firstAccount)
	for !w.readNonce(ctx) && sleepFor(ctx, retryDelay) {
		continue
	}
	var transfers []*transfer
	for index, address := range addresses {
		t := &transfer{recipient: address, amount: clientFunds, fee: r.MinFee, nonce: w.nonce + uint64(index), expiry: r.finalNumber.Load() + 100_000}
		r.signTransfer(t, w.key)
		r.addTransfer(t, kindDirect)
		transfers = append(transfers, t)
	}
	if w.payDirectly(ctx, transfers...); ctx.Err() != nil {
		return fmt.Errorf("fund the clients' accounts: %w", ctx.Err())
	}
	return nil
}

// runCommand records one process, which gets signal after lifetime or when ctx ends. Each command has its own state directory.
func (c *lightClient) runCommand(ctx context.Context, run ClientRun, lifetime time.Duration, signal syscall.Signal, arguments ...string) ClientRun {
	ctx, cancel := context.WithTimeout(ctx, lifetime)
	defer cancel()
	for _, urls := range c.endpoints {
		arguments = append(arguments, "--endpoints", urls)
	}
	command := exec.CommandContext(ctx, c.program[0], slices.Concat(c.program[1:], []string{run.Command}, arguments, []string{"--json",
		"--genesis-hash", c.chainID.String(), "--test-account", fmt.Sprint(c.accountIndex), "--state-dir", filepath.Join(c.directory, run.Command)})...)
	var stdout, stderr bytes.Buffer
	command.Stdout, command.Stderr, command.WaitDelay = &stdout, &stderr, clientTimeout
	command.Cancel = func() error {
		run.SentSignal = signal
		return command.Process.Signal(signal)
	}
	run.Client, run.StartMS = c.index, c.getElapsedMS()
	err := command.Run()
	run.EndMS, run.ExitCode = c.getElapsedMS(), command.ProcessState.ExitCode()
	if run.ExitCode < 0 && command.ProcessState != nil {
		run.ExitSignal = command.ProcessState.Sys().(syscall.WaitStatus).Signal()
	}
	if run.ExitCode != 0 {
		run.Error = fmt.Sprintf("%v: %.600s", err, stderr.String())
	}
	// A killed process may leave its last value incomplete.
	if err := parseOutput(&stdout, &run); err != nil && run.ExitCode >= 0 {
		run.ParseError = err.Error()
	}
	c.updateRecord(func(record *Record) { record.ClientRuns = append(record.ClientRuns, run) })
	return run
}

func parseOutput(output io.Reader, run *ClientRun) error {
	for values := json.NewDecoder(output); values.More(); {
		var value struct {
			ReportedTransfer
			Payments, Transactions []ReportedTransfer
			LastNumber             uint64 `json:"last_number"`
		}
		if err := values.Decode(&value); err != nil {
			return err
		}
		run.Transfers, run.LastNumber = append(append(run.Transfers, value.Payments...), value.Transactions...), value.LastNumber
		if run.Command == commandWatch && value.ID != (Hash{}) {
			run.Transfers = append(run.Transfers, value.ReportedTransfer)
		}
	}
	return nil
}

// payOrders pays batches until loadContext ends. After some it deletes the store, and repeats the paid rows with the next ones.
func (c *lightClient) payOrders(ctx, loadContext context.Context, random *rand.Rand) error {
	if len(c.devices) > 0 {
		return c.paySharedOrders(ctx, loadContext, random)
	}
	var rows []string
	for orderCount := 0; loadContext.Err() == nil; {
		if random.IntN(4) > 0 {
			rows = nil
		} else if err := c.deleteStore(); err != nil {
			return err
		}
		for range []int{1, 1, 5, 40}[random.IntN(4)] {
			orderCount++
			rows = append(rows, c.createOrderRow(random, orderCount))
		}
		if err := c.payBatch(ctx, random, rows, false, len(rows) == 1 && random.IntN(2) == 0); err != nil {
			return err
		}
	}
	return nil
}

func (c *lightClient) deleteStore() error {
	return os.RemoveAll(filepath.Join(c.directory, commandBatch))
}

// createOrderRow records a new order, and returns its row of a batch file.
func (c *lightClient) createOrderRow(random *rand.Rand, orderNumber int) string {
	order := Order{c.index, fmt.Sprint("order-", orderNumber), c.record.Clients[random.IntN(len(c.record.Clients))].Address, 1 + random.Uint64N(100)}
	c.updateRecord(func(record *Record) { record.Orders = append(record.Orders, order) })
	return fmt.Sprintf("%s,%s,%d,%s\n", order.Key, encodeAddress(order.Recipient), order.Amount, order.Key)
}

// payBatch repeats the command, with the rows in a new order, until it succeeds. It kills half of the processes.
// With canLoseStore, it deletes the store after half of the processes that fail.
// With mustExpire, the first process reaches only the read-only proxy, so what it signs expires.
func (c *lightClient) payBatch(ctx context.Context, random *rand.Rand, rows []string, canLoseStore, mustExpire bool) error {
	path := filepath.Join(c.directory, "batch.csv")
	// allowRetry is never reset, because only a retry uses the nonces that an earlier retry has reserved.
	for allowRetry := random.IntN(4) == 0; sleepFor(ctx, pollInterval); {
		random.Shuffle(len(rows), func(a, b int) { rows[a], rows[b] = rows[b], rows[a] })
		if err := os.WriteFile(path, []byte("id,recipient,amount,memo\n"+strings.Join(rows, "")), 0o600); err != nil {
			return err
		}
		payer, lifetime, arguments := *c, clientTimeout, []string{path}
		if allowRetry {
			arguments = append(arguments, "--allow-retry")
		}
		if mustExpire {
			payer.endpoints, lifetime, mustExpire = []string{c.readOnlyURL}, expiryTimeout, false
			arguments = append(arguments, "--expiry-blocks", "1")
		} else if random.IntN(2) == 0 {
			lifetime = time.Duration(1+random.Int64N(int64(c.BlockIntervalMS)+600)) * time.Millisecond
		}
		run := payer.runCommand(ctx, ClientRun{Command: commandBatch, AllowsRetry: allowRetry}, lifetime, syscall.SIGKILL, arguments...)
		if run.ExitCode == 0 {
			break
		}
		allowRetry = allowRetry || slices.ContainsFunc(run.Transfers, ReportedTransfer.needsRetry)
		if canLoseStore && random.IntN(2) == 0 {
			if err := c.deleteStore(); err != nil {
				return err
			}
		}
	}
	return nil
}

// watchPayments restarts the watch every few seconds, after SIGINT or SIGKILL.
func (c *lightClient) watchPayments(ctx context.Context, random *rand.Rand) {
	for sleepFor(ctx, pollInterval) {
		signal := []syscall.Signal{syscall.SIGINT, syscall.SIGKILL}[random.IntN(2)]
		c.runCommand(ctx, ClientRun{Command: commandWatch, RunsUntilSignal: true}, time.Duration(1+random.IntN(10_000))*time.Millisecond, signal)
	}
}

func (c *lightClient) catchUpWatch(ctx context.Context) ClientRun {
	return c.runCommand(ctx, ClientRun{Command: commandWatch}, clientTimeout, syscall.SIGKILL, "--count", "0")
}

func (c *lightClient) readStatements(ctx context.Context, random *rand.Rand) {
	for sleepFor(ctx, time.Duration(random.IntN(10_000))*time.Millisecond) {
		c.readStatement(ctx, 1+random.Uint64N(c.finalNumber.Load()))
	}
}

func (c *lightClient) readStatement(ctx context.Context, fromNumber uint64) {
	c.runCommand(ctx, ClientRun{Command: commandStatement, FromNumber: fromNumber}, clientTimeout, syscall.SIGKILL, "--from", fmt.Sprint(fromNumber))
}
