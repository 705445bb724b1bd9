package main

func listRelayGuards() []guard {
	return []guard{
		{"I10", "a relayed call counts as not sent only if the relay did not send it",
			"internal/network/peer/relay.go", "errors.Is(err, transport.ErrUnreachable)", "!errors.Is(err, nil)",
			namePackageTest("network/peer", "TestRelayedCallIsUnreachableOnlyIfItWasNotSent")},
	}
}
