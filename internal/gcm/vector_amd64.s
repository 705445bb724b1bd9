//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// AX is the vectorCipher in every function.
#define ROUND_KEY(index) (vectorCipher_roundKeys+16*index)(AX)
#define HASH_KEY_POWER(exponent) (vectorCipher_hashKeyPowers+16*(16-exponent))(AX)

DATA byteReversal<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA byteReversal<>+8(SB)/8, $0x0001020304050607
GLOBL byteReversal<>(SB), RODATA|NOPTR, $16

// The terms x^127, x^126 and x^121 of POLYVAL's modulus, divided by x^64.
DATA modulus<>+0(SB)/8, $0xc200000000000000
GLOBL modulus<>(SB), RODATA|NOPTR, $8

// The 128-bit numbers 1 to 4.
DATA increments<>+0(SB)/8, $1
DATA increments<>+16(SB)/8, $2
DATA increments<>+32(SB)/8, $3
DATA increments<>+48(SB)/8, $4
GLOBL increments<>(SB), RODATA|NOPTR, $64

#define XOR3(a, b, sum) VPTERNLOGD $0x96, a, b, sum

// MULTIPLY sets Z8, Z9 and Z10 to the low, middle and high parts of the carry-less product in each lane.
#define MULTIPLY(a, b) \
	VPCLMULQDQ $0x00, a, b, Z8;  \
	VPCLMULQDQ $0x01, a, b, Z9;  \
	VPCLMULQDQ $0x10, a, b, Z11; \
	VPCLMULQDQ $0x11, a, b, Z10; \
	VPXORD     Z11, Z9, Z9

// MULTIPLY_ADD adds another product to those parts. It overwrites b.
#define MULTIPLY_ADD(a, b) \
	VPCLMULQDQ $0x00, a, b, Z11; \
	VPXORD     Z11, Z8, Z8;      \
	VPCLMULQDQ $0x11, a, b, Z11; \
	VPXORD     Z11, Z10, Z10;    \
	VPCLMULQDQ $0x01, a, b, Z11; \
	VPCLMULQDQ $0x10, a, b, b;   \
	XOR3(Z11, b, Z9)

// FOLD is a Montgomery reduction by 64 bits. Z13 holds the modulus.
#define FOLD(lower, upper) \
	VPCLMULQDQ $0x00, Z13, lower, Z11; \
	VPSHUFD    $0x4e, lower, lower;    \
	XOR3(Z11, lower, upper)

// REDUCE sets each lane of Z10 to its product divided by x^128, which is POLYVAL's multiplication.
#define REDUCE \
	FOLD(Z8, Z9); \
	FOLD(Z9, Z10)

// HASH_BLOCK adds the byte-reversed block in X4 to the hash in X10.
#define HASH_BLOCK \
	VPXOR   X10, X4, X4;           \
	VMOVDQU HASH_KEY_POWER(1), X5; \
	MULTIPLY(Z5, Z4);              \
	REDUCE

#define ONE_VECTOR(operation, operand) operation operand, Z0, Z0

#define FOUR_VECTORS(operation, operand) \
	operation operand, Z0, Z0; \
	operation operand, Z1, Z1; \
	operation operand, Z2, Z2; \
	operation operand, Z3, Z3

// ENCRYPT_COUNTERS turns the byte-reversed counter blocks of ONE_VECTOR or FOUR_VECTORS into key stream.
#define ENCRYPT_COUNTERS(APPLY) \
	APPLY(VPSHUFB, Z12); APPLY(VPXORD, Z16); \
	APPLY(VAESENC, Z17); APPLY(VAESENC, Z18); APPLY(VAESENC, Z19); APPLY(VAESENC, Z20); \
	APPLY(VAESENC, Z21); APPLY(VAESENC, Z22); APPLY(VAESENC, Z23); APPLY(VAESENC, Z24); \
	APPLY(VAESENC, Z25); APPLY(VAESENC, Z26); APPLY(VAESENC, Z27); APPLY(VAESENC, Z28); \
	APPLY(VAESENC, Z29); \
	APPLY(VAESENCLAST, Z30)

// EXPAND_KEY replaces older, round key index-2, with round key index. newer is round key index-1.
#define EXPAND_KEY(older, newer, roundConstant, wordSelector, index) \
	VAESKEYGENASSIST roundConstant, newer, X2; \
	VPSHUFD          wordSelector, X2, X2;     \
	VPSLLDQ          $4, older, X3;            \
	VPXOR            X3, older, older;         \
	VPSLLDQ          $8, older, X3;            \
	XOR3(X2, X3, older);                       \
	VMOVDQU          older, ROUND_KEY(index)

// func expandKey(c *vectorCipher, key *[KeySize]byte, hashKey *[blockSize]byte)
TEXT ·expandKey(SB), NOSPLIT, $0-24
	MOVQ    c+0(FP), AX
	MOVQ    key+8(FP), SI
	VMOVDQU (SI), X0
	VMOVDQU 16(SI), X1
	VMOVDQU X0, ROUND_KEY(0)
	VMOVDQU X1, ROUND_KEY(1)
	EXPAND_KEY(X0, X1, $1, $0xff, 2)
	EXPAND_KEY(X1, X0, $0, $0xaa, 3)
	EXPAND_KEY(X0, X1, $2, $0xff, 4)
	EXPAND_KEY(X1, X0, $0, $0xaa, 5)
	EXPAND_KEY(X0, X1, $4, $0xff, 6)
	EXPAND_KEY(X1, X0, $0, $0xaa, 7)
	EXPAND_KEY(X0, X1, $8, $0xff, 8)
	EXPAND_KEY(X1, X0, $0, $0xaa, 9)
	EXPAND_KEY(X0, X1, $16, $0xff, 10)
	EXPAND_KEY(X1, X0, $0, $0xaa, 11)
	EXPAND_KEY(X0, X1, $32, $0xff, 12)
	EXPAND_KEY(X1, X0, $0, $0xaa, 13)
	EXPAND_KEY(X0, X1, $64, $0xff, 14)

	VMOVDQU ROUND_KEY(0), X0
	LEAQ    ROUND_KEY(1), SI
	LEAQ    ROUND_KEY(14), DX

round:
	VAESENC (SI), X0, X0
	ADDQ    $16, SI
	CMPQ    SI, DX
	JB      round

	VAESENCLAST (SI), X0, X0
	MOVQ        hashKey+16(FP), DI
	VMOVDQU     X0, (DI)
	RET

// func computeHashKeyPowers(c *vectorCipher)
TEXT ·computeHashKeyPowers(SB), NOSPLIT, $0-8
	MOVQ         c+0(FP), AX
	VPBROADCASTQ modulus<>(SB), Z13
	LEAQ         HASH_KEY_POWER(1), DI
	LEAQ         HASH_KEY_POWER(16), DX
	VMOVDQU      (DI), X10

power:
	VPXOR   X4, X4, X4
	HASH_BLOCK
	SUBQ    $16, DI
	VMOVDQU X10, (DI)
	CMPQ    DI, DX
	JA      power

	VZEROUPPER
	RET

// TRANSFORM writes the input at offset XOR keyStream, and sets ciphertext to the byte-reversed ciphertext.
#define TRANSFORM(offset, keyStream, ciphertext) \
	VMOVDQU64 offset(SI), ciphertext;           \
	VPXORD    ciphertext, keyStream, keyStream; \
	VMOVDQU64 keyStream, offset(DI);            \
	VMOVDQA64 keyStream, K2, ciphertext;        \
	VPSHUFB   Z12, ciphertext, ciphertext

#define PREFETCH(offset) \
	PREFETCHT0 (2048+offset)(SI); \
	PREFETCHT0 (2048+offset)(DI)

// func transformMessage(c *vectorCipher, output, input []byte, nonce *[NonceSize]byte, tag *[TagSize]byte, isSealing bool)
//
// Z10 is the hash, and is zero above its first lane between steps. Z14 holds the next four counter blocks,
// byte-reversed, Z15 their increment, and X31 the counter block of the tag. K2 is all ones when sealing.
TEXT ·transformMessage(SB), NOSPLIT, $0-73
	MOVQ    c+0(FP), AX
	MOVQ    output_base+8(FP), DI
	MOVQ    input_base+32(FP), SI
	MOVQ    input_len+40(FP), CX
	MOVBLZX isSealing+72(FP), DX
	NEGL    DX
	KMOVW   DX, K2

	VBROADCASTI32X4 byteReversal<>(SB), Z12
	VPBROADCASTQ    modulus<>(SB), Z13
	VBROADCASTI32X4 increments<>+48(SB), Z15
	VBROADCASTI32X4 ROUND_KEY(0), Z16
	VBROADCASTI32X4 ROUND_KEY(1), Z17
	VBROADCASTI32X4 ROUND_KEY(2), Z18
	VBROADCASTI32X4 ROUND_KEY(3), Z19
	VBROADCASTI32X4 ROUND_KEY(4), Z20
	VBROADCASTI32X4 ROUND_KEY(5), Z21
	VBROADCASTI32X4 ROUND_KEY(6), Z22
	VBROADCASTI32X4 ROUND_KEY(7), Z23
	VBROADCASTI32X4 ROUND_KEY(8), Z24
	VBROADCASTI32X4 ROUND_KEY(9), Z25
	VBROADCASTI32X4 ROUND_KEY(10), Z26
	VBROADCASTI32X4 ROUND_KEY(11), Z27
	VBROADCASTI32X4 ROUND_KEY(12), Z28
	VBROADCASTI32X4 ROUND_KEY(13), Z29
	VBROADCASTI32X4 ROUND_KEY(14), Z30

	MOVQ       nonce+56(FP), DX
	VMOVQ      (DX), X0
	VPINSRD    $2, 8(DX), X0, X0
	VPSHUFB    X12, X0, X0
	VPADDD     increments<>(SB), X0, X31
	VSHUFI64X2 $0, Z31, Z31, Z14
	VPADDD     increments<>(SB), Z14, Z14
	VPXOR      X10, X10, X10

sixteenBlocks:
	CMPQ      CX, $256
	JLT       oneBlock

	// The hardware prefetcher stops at each page boundary.
	PREFETCH(0); PREFETCH(64); PREFETCH(128); PREFETCH(192)

	VMOVDQA64 Z14, Z0
	VPADDD    Z15, Z0, Z1
	VPADDD    Z15, Z1, Z2
	VPADDD    Z15, Z2, Z3
	VPADDD    Z15, Z3, Z14
	ENCRYPT_COUNTERS(FOUR_VECTORS)
	TRANSFORM(0, Z0, Z4)
	TRANSFORM(64, Z1, Z5)
	TRANSFORM(128, Z2, Z6)
	TRANSFORM(192, Z3, Z7)

	VPXORD Z10, Z4, Z4
	MULTIPLY(HASH_KEY_POWER(16), Z4)
	MULTIPLY_ADD(HASH_KEY_POWER(12), Z5)
	MULTIPLY_ADD(HASH_KEY_POWER(8), Z6)
	MULTIPLY_ADD(HASH_KEY_POWER(4), Z7)
	REDUCE
	VEXTRACTI64X4 $1, Z10, Y11
	VPXOR         Y11, Y10, Y10
	VEXTRACTI128  $1, Y10, X11
	VPXOR         X11, X10, X10

	ADDQ $256, SI
	ADDQ $256, DI
	SUBQ $256, CX
	JMP  sixteenBlocks

oneBlock:
	TESTQ CX, CX
	JLE   finish

	// K1 selects the first min(CX, 16) bytes.
	MOVL  $-1, DX
	BZHIL CX, DX, DX
	KMOVW DX, K1

	VMOVDQA    X14, X0
	VPADDD     increments<>(SB), X14, X14
	ENCRYPT_COUNTERS(ONE_VECTOR)
	VMOVDQU8.Z (SI), K1, X4
	VPXOR      X4, X0, X0
	VMOVDQU8   X0, K1, (DI)
	VMOVDQA64  X0, K2, X4
	VMOVDQU8.Z X4, K1, X4
	VPSHUFB    X12, X4, X4
	HASH_BLOCK

	ADDQ $16, SI
	ADDQ $16, DI
	SUBQ $16, CX
	JMP  oneBlock

finish:
	// The last block of the hash is the length in bits.
	MOVQ  input_len+40(FP), CX
	SHLQ  $3, CX
	VMOVQ CX, X4
	HASH_BLOCK

	VMOVDQA64 X31, X0
	ENCRYPT_COUNTERS(ONE_VECTOR)
	VPSHUFB   X12, X10, X10
	VPXOR     X10, X0, X0
	MOVQ      tag+64(FP), DI
	VMOVDQU   X0, (DI)
	VZEROUPPER
	RET
