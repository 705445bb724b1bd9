package feed

import "sync"

// clientCache shares one client of each target among the queues of a node. The zero value is ready for use.
type clientCache[Client interface{ Close() }] struct {
	mutex   sync.Mutex
	clients map[string]cachedClient[Client]
}

type cachedClient[Client any] struct {
	client Client
	// settings is the encoding of all that client was opened with.
	settings string
}

// get returns the client with name, and opens a new one if its settings have changed. Close of a Client must not
// affect the calls that still use it.
func (c *clientCache[Client]) get(name string, settings []byte, open func() (Client, error)) (Client, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached, isCached := c.clients[name]
	if isCached && cached.settings == string(settings) {
		return cached.client, nil
	}
	client, err := open()
	if err != nil {
		return client, err
	}
	if isCached {
		cached.client.Close()
	} else if c.clients == nil {
		c.clients = map[string]cachedClient[Client]{}
	}
	c.clients[name] = cachedClient[Client]{client, string(settings)}
	return client, nil
}

// retain closes the clients whose names isUsed refuses, or all if it is nil.
func (c *clientCache[Client]) retain(isUsed func(name string) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for name, cached := range c.clients {
		if isUsed == nil || !isUsed(name) {
			cached.client.Close()
			delete(c.clients, name)
		}
	}
}
