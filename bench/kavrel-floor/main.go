// Command kavrel-floor is one node of a store that does only the work which Kavrel's design requires of a PUT and a GET.
// Its cost under the same load is a lower bound of Kavrel's. It is no store for data: its index is in memory, and it has
// no signatures, peer TLS, consensus, timeouts, limits or recovery.
package main

import (
	"errors"
	"fmt"
	"log"
	"net/http"
	"runtime/debug"
	"time"

	"github.com/alecthomas/kong"

	"github.com/kavrel/kavrel/internal/network/transport"
)

// gcPercent makes collections of the small live heap about as rare as in a Kavrel node.
const gcPercent = 4000

type options struct {
	Index      int    `required:"" help:"Index of this node."`
	Nodes      int    `default:"6" help:"Node count."`
	S3Port     int    `name:"s3-port" required:"" help:"S3 port of node 0 on the loopback address. The other nodes follow it."`
	PeerPort   int    `required:"" help:"Peer port of node 0."`
	Dir        string `required:"" type:"existingdir" help:"Empty directory for this node's files."`
	BodiesOnly bool   `help:"Omit the commit of a PUT and the term request of a GET."`
}

func formatAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func main() {
	var o options
	kong.Parse(&o)
	debug.SetGCPercent(gcPercent)
	log.Fatal(runNode(o))
}

func runNode(o options) error {
	network := &transport.OSNetwork{}
	s3Listener, s3Err := network.Listen(formatAddress(o.S3Port + o.Index))
	peerListener, peerErr := network.Listen(formatAddress(o.PeerPort + o.Index))
	if err := errors.Join(s3Err, peerErr); err != nil {
		return err
	}
	n := &node{options: o, network: network, idlePeers: make([]freeList[*peer], o.Nodes)}
	go n.acceptPeers(peerListener)
	return (&http.Server{Handler: n, ReadHeaderTimeout: time.Minute, ConnContext: addConnection}).Serve(s3Listener)
}

// requireNoError ends the process, so that no failure can make a measurement look cheaper.
func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
