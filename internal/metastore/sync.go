package metastore

import "github.com/cockroachdb/pebble/v2"

// Sync makes every earlier write durable.
func (s *Store) Sync() error { return s.LogData(nil, pebble.Sync) }
