// Package testseed fixes the seed of the property tests in each package that imports it. -rapid.seed overrides
// the seed, and -rapid.seed=0 draws a random one.
package testseed

import (
	"flag"

	// The package defines the flag.
	_ "pgregory.net/rapid"
)

func init() {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
}
