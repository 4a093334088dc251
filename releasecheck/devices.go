package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"
)

// minReservedRowCount rows make a wallet reserve nonces. The loss of its store would then stop every device for longer than a run.
const minReservedRowCount = 4

// addDevices gives c's account a device with the program of each of models, and at least two.
func (c *lightClient) addDevices(models []*lightClient) (err error) {
	c.record.Clients[c.index].HasDevices = true
	for index := range max(len(models), 2) {
		model := models[index%len(models)]
		device := &lightClient{c.recorder, c.index, c.accountIndex, filepath.Join(c.directory, fmt.Sprint("device-", index)), model.program, model.endpoints, nil}
		c.devices, err = append(c.devices, device), errors.Join(err, os.Mkdir(device.directory, 0o700))
	}
	return err
}

// paySharedOrders runs rounds until loadContext ends. In each, the devices pay overlapping batches concurrently.
func (c *lightClient) paySharedOrders(ctx, loadContext context.Context, random *rand.Rand) error {
	var rows []string
	for loadContext.Err() == nil {
		batches, firstIndex := make([][]string, len(c.devices)), len(rows)
		// Each new order goes to at least two devices.
		for range []int{1, 2, 3, 6, 40}[random.IntN(5)] {
			rows = append(rows, c.createOrderRow(random, len(rows)+1))
			for _, device := range random.Perm(len(batches))[:2+random.IntN(len(batches)-1)] {
				batches[device] = append(batches[device], rows[len(rows)-1])
			}
		}
		// A single new order expires on all of its devices, so that their retries race.
		mustExpire := len(rows) == firstIndex+1
		failures, seed := make([]error, len(batches)), random.Uint64()
		forEachConcurrently(len(batches), len(batches), func(device int) {
			batch, random := batches[device], rand.New(rand.NewPCG(seed, uint64(device)))
			if firstIndex > 0 && random.IntN(2) == 0 {
				batch = append(batch, rows[random.IntN(firstIndex)])
			}
			if len(batch) > 0 && sleepFor(ctx, time.Duration(random.Uint32N(c.BlockIntervalMS))*time.Millisecond) {
				failures[device] = c.devices[device].payBatch(ctx, random, batch, len(batch) < minReservedRowCount, mustExpire)
			}
		})
		if err := errors.Join(failures...); err != nil {
			return err
		}
	}
	return nil
}
