package replica

import (
	"maps"
	"math/rand/v2"
	"sync"

	"github.com/kavrel/kavrel/internal/chunk"
)

// maxLedgerSize is the number of chunks from which a ledger witnesses no further receipt.
const maxLedgerSize = 4096

// receiptLedger knows for which unreferenced chunks of open epochs a replica has given a witnessed receipt, whatever
// has happened to their bodies since. It needs no disk: its ID is never used again, so what it has promised holds
// after its process has ended. It is safe for concurrent use.
type receiptLedger struct {
	// id is not zero.
	id uint64

	mutex           sync.Mutex
	oldestOpenEpoch chunk.Epoch
	// isWitnessed is false for a chunk that is fenced.
	isWitnessed map[chunk.ID]bool
}

func newReceiptLedger() *receiptLedger {
	return &receiptLedger{id: rand.Uint64() | 1, isWitnessed: map[chunk.ID]bool{}}
}

// witnessReceipt reports whether the receipt for the durable body of id may name the ledger.
func (l *receiptLedger) witnessReceipt(id chunk.ID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isWitnessed, isKnown := l.isWitnessed[id]; isKnown {
		return isWitnessed
	}
	if id.Epoch() < l.oldestOpenEpoch || len(l.isWitnessed) >= maxLedgerSize {
		return false
	}
	l.isWitnessed[id] = true
	return true
}

// fenceChunk reports whether the ledger has witnessed no receipt for id. It then never will.
func (l *receiptLedger) fenceChunk(id chunk.ID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isWitnessed[id] {
		return false
	}
	l.isWitnessed[id] = false
	return true
}

// forgetChunks drops the receipts of referenced chunks, and all chunks of closed epochs. The log has decided their intents.
func (l *receiptLedger) forgetChunks(referenced []chunk.Reference, oldestOpenEpoch chunk.Epoch) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := range referenced {
		if id := referenced[index].ID; l.isWitnessed[id] {
			delete(l.isWitnessed, id)
		}
	}
	if oldestOpenEpoch > l.oldestOpenEpoch {
		l.oldestOpenEpoch = oldestOpenEpoch
		maps.DeleteFunc(l.isWitnessed, func(id chunk.ID, _ bool) bool { return id.Epoch() < oldestOpenEpoch })
	}
}
