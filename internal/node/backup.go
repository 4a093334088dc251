package node

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// backupURLFileName holds the secret loopback URL at which a running node serves its state and blocks. So only those who can
	// read the data directory can take a backup.
	backupURLFileName = "backup.url"
	certificateHeader = "Bucketchain-Certificate"
	// staleHeader holds the reason for which the state may not be the latest.
	staleHeader = "Bucketchain-Stale"
	// lastBackupKey is the database key of the block timestamp of the newest backup.
	lastBackupKey = "last-backup"
	// backupTimeout bounds a request, and so the time for which a backup keeps a snapshot open.
	backupTimeout = 10 * time.Minute
)

// backupTransport follows no redirect, and keeps the URL out of errors. Its timeout ends a request to a paused node.
var backupTransport = &http.Transport{ResponseHeaderTimeout: 30 * time.Second}

// openBackupServer returns the function that serves backups until its context is cancelled.
func (p *process) openBackupServer(chainLedger *ledger.Ledger, checkCurrent func() error) (func(context.Context) error, error) {
	listener, err := p.listen("backup listener", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	path, routes := "/"+rand.Text(), http.NewServeMux()
	routes.HandleFunc(path, func(writer http.ResponseWriter, _ *http.Request) {
		if err := checkCurrent(); err != nil {
			writer.Header().Set(staleHeader, err.Error())
		}
		var snapshot *state.Snapshot
		hasState := chainLedger.ReadHead(func(head *protocol.Certificate, accounts *state.State) {
			snapshot = accounts.OpenSnapshot()
			writer.Header().Set(certificateHeader, base64.StdEncoding.EncodeToString(protocol.Encode(head)))
		})
		if !hasState {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		defer snapshot.Close()
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(backupTimeout))
		_ = http.NewResponseController(writer).Flush() // The client needs the number to request its inputs before they expire.
		_, _ = snapshot.WriteTo(writer)                // The client verifies what it receives.
	})
	routes.HandleFunc(path+"/{number}", func(writer http.ResponseWriter, request *http.Request) {
		number, _ := strconv.ParseUint(request.PathValue("number"), 10, 64)
		// The highest certificate of a current node is ahead of its head during each commit.
		if number == 0 && checkCurrent() == nil {
			_, _ = writer.Write(wire.Encode(&wire.Blocks{Blocks: []wire.FinalBlock{{Certificate: *chainLedger.Store.GetHead()}}}))
		} else if block, err := readExportedBlock(chainLedger.Store, chainLedger.Records, number); err != nil {
			http.Error(writer, err.Error(), http.StatusNotFound)
		} else {
			_, _ = writer.Write(wire.Encode(&wire.Blocks{Blocks: []wire.FinalBlock{*block}}))
		}
	})
	routes.HandleFunc(path+"/inputs/{number}", func(writer http.ResponseWriter, request *http.Request) {
		number, _ := strconv.ParseUint(request.PathValue("number"), 10, 64)
		if inputs, err := readNextInputs(chainLedger.Store, chainLedger.Records, number); err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
		} else {
			_, _ = durablefile.JSON{Value: inputs}.WriteTo(writer)
		}
	})
	routes.HandleFunc(path+"/epochs", func(writer http.ResponseWriter, _ *http.Request) {
		if history, err := readEpochHistory(chainLedger.Records.Epochs); err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
		} else {
			_, _ = durablefile.JSON{Value: history}.WriteTo(writer)
		}
	})
	recordBackup, err := p.trackBackups()
	if err != nil {
		return nil, err
	}
	routes.HandleFunc(path+"/saved/{timestamp}", recordBackup)
	url := strings.NewReader("http://" + listener.Addr().String() + path)
	return func(ctx context.Context) error { return serveRoutes(ctx, listener, routes) },
		durablefile.Replace(p.directory.GetPath(backupURLFileName), durablefile.Private, url)
}

// trackBackups exports the age of the newest backup, and returns the handler with which BackUpState reports one.
func (p *process) trackBackups() (http.HandlerFunc, error) {
	var timestampMS atomic.Uint64
	stored, err := p.database.Get([]byte(lastBackupKey))
	if timestampMS.Store(p.Chain.TimestampMS); len(stored) == 8 {
		timestampMS.Store(binary.BigEndian.Uint64(stored))
	}
	if p.role == api.RoleProducer {
		p.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "bucketchain_producer_backup_age_seconds", Help: "Time from the block of this producer's newest backup, or else the genesis, to the latest final block.",
		}, func() float64 {
			return max(0, float64(p.records.GetLatestCertificate().Header.TimestampMS)-float64(timestampMS.Load())) / 1000
		}))
	}
	return func(writer http.ResponseWriter, request *http.Request) {
		saved, err := strconv.ParseUint(request.PathValue("timestamp"), 10, 64)
		if err == nil {
			timestampMS.Store(saved)
			err = p.database.Write(storage.Entry{Key: []byte(lastBackupKey), Value: binary.BigEndian.AppendUint64(nil, saved)})
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
		}
	}, err
}

// BackUpState writes the final state of a running producer to outputDirectory. If the producer is behind, or is
// isolated, it fails after writing it, since that may be the only copy.
func BackUpState(ctx context.Context, configuration *config.Config, outputDirectory string) (summary genesis.StateSummary, err error) {
	_, chain, err := genesis.Load(configuration.GenesisFile)
	if err != nil {
		return summary, err
	}
	ctx, cancel := context.WithTimeout(ctx, backupTimeout)
	defer cancel()
	response, err := requestBackup(ctx, configuration.DataDirectory, "")
	if os.IsTimeout(err) {
		return summary, fmt.Errorf("the producer in %s does not answer: %w", configuration.DataDirectory, err)
	} else if err != nil {
		return summary, fmt.Errorf("no producer is running in %s (%w); use 'producer export' for a stopped one", configuration.DataDirectory, err)
	}
	defer response.Body.Close()
	var certificate protocol.Certificate
	encoded, err := base64.StdEncoding.DecodeString(response.Header.Get(certificateHeader))
	if err := cmp.Or(err, protocol.Decode(encoded, &certificate)); err != nil {
		return summary, fmt.Errorf("the answer with status %d has no certificate: %w", response.StatusCode, err)
	}
	inputs, inputsErr := requestNextInputs(ctx, configuration.DataDirectory, certificate.Header.Number)
	history, chain, err := requestEpochHistory(ctx, configuration.DataDirectory, chain)
	if err != nil {
		return summary, err
	}
	if summary, err = genesis.WriteFinalState(outputDirectory, chain, bufio.NewReader(response.Body), &certificate); err == nil {
		err = cmp.Or(history.Save(outputDirectory), writeNextInputs(outputDirectory, func() (*nextInputs, error) { return inputs, inputsErr }))
	}
	if reason := response.Header.Get(staleHeader); err == nil && reason != "" {
		err = fmt.Errorf("%s has the state after number %d of %s, which may be out of date (%s); back up another producer",
			outputDirectory, summary.Number, time.UnixMilli(int64(summary.TimestampMS)).UTC().Format(time.RFC3339), reason)
	} else if err == nil {
		// If the producer has stopped meanwhile, the backup is still good, and the alert only fires earlier.
		if response, err := requestBackup(ctx, configuration.DataDirectory, fmt.Sprint("/saved/", summary.TimestampMS)); err == nil {
			_ = response.Body.Close()
		}
	}
	return summary, err
}

func requestBackup(ctx context.Context, dataDirectory, route string) (*http.Response, error) {
	url, err := os.ReadFile(filepath.Join(dataDirectory, backupURLFileName))
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, string(url)+route, nil)
	if err != nil {
		return nil, err
	}
	return backupTransport.RoundTrip(request)
}
