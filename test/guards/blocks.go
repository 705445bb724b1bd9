package main

func listBlockGuards() []guard {
	return []guard{
		{"P2", "only a body that is marked as ciphertext leaves TLS",
			"internal/network/transport/frame.go", " && body.IsCiphertext()", "",
			namePackageTest("network/transport", "TestOnlyCiphertextBodiesAppearOnTheWire")},
		{"P2", "the gateway verifies each block",
			"internal/model/chunk/open.go", "!o.openBlock(block, offset, checksTag)", "o.openBlock(block, offset, checksTag); false",
			namePackageTest("gateway", "TestBadBlockIsReportedAndReadElsewhereDuringADownload")},
		{"P2", "a tag confirms the key of a chunk",
			"internal/model/chunk/open.go", "!o.isKeyConfirmed.Load()", "false",
			namePackageTest("model/chunk", "TestOpenerRefusesAnotherHashKeyOrOffset")},
		{"P2", "a block table is verified against the committed hash",
			"internal/model/chunk/open.go", "reference.checkHash(computeHashFromValues(table, tableOffset, table))", "error(nil)",
			namePackageTest("model/chunk", "TestOpenerRefusesAnotherHashKeyOrOffset")},
		{"P2", "a body of format 1 is verified before its chaining values are used",
			"internal/model/chunk/open.go", "reference.checkHash(computeHashFromValues(o.chainingValues, len(body), nil))", "nil",
			namePackageTest("model/chunk", "TestFormat1BodyYieldsAnOpenerOnlyIfItIsIntact")},
	}
}
