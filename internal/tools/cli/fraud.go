package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/internal/tools/wallet"
	"github.com/sitarapay/bucketchain/protocol"
)

// maxFraudEndpoints bounds the endpoints that fraud list asks. Nodes flood proofs, so one honest node suffices.
const maxFraudEndpoints = 32

// epochsTimeout bounds the download of the epoch proofs from one endpoint.
const epochsTimeout = time.Minute

func newFraudCommand() *cobra.Command {
	return newGroupCommand("fraud", "Verify and list fraud proofs", newFraudVerifyCommand(), newFraudListCommand())
}

func newFraudVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify FILE",
		Short: "Verify a fraud proof offline, with the genesis file",
		Long: "Verify a fraud proof offline. FILE holds the canonical bytes, one proof as the API serves it, or a page of them.\n" +
			"The exit status is zero only if every proof demonstrates fraud. A proof from after epoch 1 needs the proofs of the\n" +
			"epochs, which come from --endpoints or a running --dir.",
		Example: "  bucketchain fraud verify proof.json --genesis devnet/genesis.json",
		Args:    cobra.ExactArgs(1),
	}
	output, network := NewOutput(command), addNetworkFlags(command)
	command.MarkFlagsOneRequired("dir", "genesis")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		_, chain, err := genesis.Load(network.locateGenesis())
		if err != nil {
			return err
		}
		content, err := os.ReadFile(arguments[0])
		if err != nil {
			return err
		}
		encodings, err := wallet.ParseFraudProofFile(content)
		if err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		proofs := make([]api.FraudProof, len(encodings))
		for index, encoded := range encodings {
			proofs[index], err = client.VerifyFraudProof(chain, encoded)
			for errors.Is(err, protocol.ErrUnknownEpoch) {
				if chain, err = network.fetchEpochs(command.Context(), chain); err != nil {
					return fmt.Errorf("%s: proof %d names a later epoch than %d: %w", arguments[0], index+1, chain.GetLatestEpoch().Index, err)
				}
				proofs[index], err = client.VerifyFraudProof(chain, encoded)
			}
			if err != nil {
				return fmt.Errorf("%s: proof %d of %d demonstrates no fraud: %w", arguments[0], index+1, len(proofs), err)
			}
		}
		return printFraudProofs(output, proofs)
	}
	return command
}

func newFraudListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "Fetch, verify and list the fraud proofs that nodes serve",
		Example: "  bucketchain fraud list --dir devnet --json > proofs.json",
		Args:    cobra.NoArgs,
	}
	output, network := NewOutput(command), addNetworkFlags(command)
	timeout := command.Flags().Duration("timeout", 10*time.Second, "longest wait for each endpoint")
	command.RunE = func(command *cobra.Command, _ []string) error {
		chain, endpoints, err := network.loadNetwork()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		proofs, errs := collectFraudProofs(ctx, chain, endpoints)
		if !slices.Contains(errs, nil) && len(proofs) == 0 {
			return fmt.Errorf("no endpoint gave a complete answer: %w", errs[0])
		}
		if err := errors.Join(errs...); err != nil {
			output.PrintProgress("Some endpoints failed:\n%v", err)
		}
		return printFraudProofs(output, proofs)
	}
	return command
}

// fetchEpochs returns chain with the epochs of the first endpoint that proves a later one.
func (f *networkFlags) fetchEpochs(ctx context.Context, chain *protocol.Chain) (*protocol.Chain, error) {
	endpoints, err := f.listEndpoints()
	for _, url := range endpoints[:min(len(endpoints), maxFraudEndpoints)] {
		requestContext, cancel := context.WithTimeout(ctx, epochsTimeout)
		extended, fetchErr := client.FetchEpochs(requestContext, chain, client.NewEndpoint(url, nil))
		if cancel(); extended.GetLatestEpoch().Index > chain.GetLatestEpoch().Index {
			return extended, nil
		}
		err = cmp.Or(err, fetchErr)
	}
	return chain, cmp.Or(err, errors.New("no endpoint has one"))
}

// collectFraudProofs returns one verified proof for each header and bucket, and the error of each endpoint asked.
func collectFraudProofs(ctx context.Context, chain *protocol.Chain, endpoints []string) ([]api.FraudProof, []error) {
	var mutex sync.Mutex
	var requests sync.WaitGroup
	proofs, errs := []api.FraudProof{}, make([]error, min(len(endpoints), maxFraudEndpoints))
	for index := range errs {
		requests.Go(func() {
			endpoint := client.NewEndpoint(endpoints[index*len(endpoints)/len(errs)], nil)
			errs[index] = client.ReadFraudProofs(ctx, chain, endpoint, func(proof api.FraudProof) {
				mutex.Lock()
				defer mutex.Unlock()
				if !slices.ContainsFunc(proofs, func(known api.FraudProof) bool {
					return known.HeaderHash == proof.HeaderHash && known.Bucket == proof.Bucket && known.Sealed == proof.Sealed
				}) {
					proofs = append(proofs, proof)
				}
			})
		})
	}
	requests.Wait()
	slices.SortStableFunc(proofs, func(a, b api.FraudProof) int {
		return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Bucket, b.Bucket))
	})
	return proofs, errs
}

func printFraudProofs(output *Output, proofs []api.FraudProof) error {
	return output.PrintResult(api.FraudProofPage{FraudProofs: proofs}, func(writer io.Writer) {
		fmt.Fprintf(writer, "Verified fraud proofs: %d\n", len(proofs))
		for _, proof := range proofs {
			subject := "a proposal that one producer signed"
			if proof.Sealed {
				subject = "a sealed block"
			}
			fmt.Fprintf(writer, "height %d, number %d, bucket %d of %s\n  header %s\n  %s: %q\n", proof.Height, proof.Number, proof.Bucket, subject, proof.HeaderHash, proof.Kind, proof.Detail)
		}
	})
}
