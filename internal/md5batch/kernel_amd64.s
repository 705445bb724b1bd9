//go:build !purego

#include "textflag.h"

#define LOAD_PAIR(offset, lowInput, highInput, lowHalf, vector) \
	VMOVDQU     offset(lowInput)(AX*1), lowHalf; \
	VINSERTI128 $1, offset(highInput)(AX*1), vector, vector

// LOAD_WORDS transposes the four words at offset of each lane's block.
#define LOAD_WORDS(offset, word0, word1, word2, word3) \
	LOAD_PAIR(offset, R8, R12, X8, Y8);   \
	LOAD_PAIR(offset, R9, R13, X9, Y9);   \
	LOAD_PAIR(offset, R10, BX, X10, Y10); \
	LOAD_PAIR(offset, R11, SI, X11, Y11); \
	VPUNPCKLDQ  Y9, Y8, Y12;              \
	VPUNPCKHDQ  Y9, Y8, Y8;               \
	VPUNPCKLDQ  Y11, Y10, Y13;            \
	VPUNPCKHDQ  Y11, Y10, Y10;            \
	VPUNPCKLQDQ Y13, Y12, word0;          \
	VPUNPCKHQDQ Y13, Y12, word1;          \
	VPUNPCKLQDQ Y10, Y8, word2;           \
	VPUNPCKHQDQ Y10, Y8, word3

// STEP computes a = b + (a + function(b, c, d) + word + T[index]) <<< rotation. function is a truth table in which
// b, c and d are 0xaa, 0xcc and 0xf0. Only four instructions depend on b, the result of the previous step.
#define STEP(function, index, word, rotation, a, b, c, d) \
	VPADDD.BCST (4*(index))(DX), a, a; \
	VPADDD      word, a, a;            \
	VMOVDQA     d, Y14;                \
	VPTERNLOGD  function, b, c, Y14;   \
	VPADDD      Y14, a, a;             \
	VPROLD      rotation, a, a;        \
	VPADDD      b, a, a

#define FOUR_STEPS(function, r0, r1, r2, r3, index, w0, w1, w2, w3) \
	STEP(function, index+0, w0, r0, Y0, Y1, Y2, Y3); \
	STEP(function, index+1, w1, r1, Y3, Y0, Y1, Y2); \
	STEP(function, index+2, w2, r2, Y2, Y3, Y0, Y1); \
	STEP(function, index+3, w3, r3, Y1, Y2, Y3, Y0)

#define ROUND_F(index, w0, w1, w2, w3) FOUR_STEPS($0xd8, $7, $12, $17, $22, index, w0, w1, w2, w3)
#define ROUND_G(index, w0, w1, w2, w3) FOUR_STEPS($0xac, $5, $9, $14, $20, index, w0, w1, w2, w3)
#define ROUND_H(index, w0, w1, w2, w3) FOUR_STEPS($0x96, $4, $11, $16, $23, index, w0, w1, w2, w3)
#define ROUND_I(index, w0, w1, w2, w3) FOUR_STEPS($0x63, $6, $10, $15, $21, index, w0, w1, w2, w3)

// func compressLanes(words *[4][laneCount]uint32, inputs *[laneCount]*byte, size int, constants *[64]uint32)
//
// Y0 to Y3 are the state, Y4 to Y7 the state before the block, and Y16 to Y31 the words of the block at offset AX.
TEXT ·compressLanes(SB), NOSPLIT, $0-32
	MOVQ    words+0(FP), DI
	MOVQ    inputs+8(FP), SI
	MOVQ    size+16(FP), CX
	MOVQ    constants+24(FP), DX
	MOVQ    0(SI), R8
	MOVQ    8(SI), R9
	MOVQ    16(SI), R10
	MOVQ    24(SI), R11
	MOVQ    32(SI), R12
	MOVQ    40(SI), R13
	MOVQ    48(SI), BX
	MOVQ    56(SI), SI
	VMOVDQU 0(DI), Y0
	VMOVDQU 32(DI), Y1
	VMOVDQU 64(DI), Y2
	VMOVDQU 96(DI), Y3
	XORL    AX, AX

block:
	LOAD_WORDS(0, Y16, Y17, Y18, Y19)
	LOAD_WORDS(16, Y20, Y21, Y22, Y23)
	LOAD_WORDS(32, Y24, Y25, Y26, Y27)
	LOAD_WORDS(48, Y28, Y29, Y30, Y31)
	VMOVDQA Y0, Y4
	VMOVDQA Y1, Y5
	VMOVDQA Y2, Y6
	VMOVDQA Y3, Y7

	ROUND_F(0, Y16, Y17, Y18, Y19)
	ROUND_F(4, Y20, Y21, Y22, Y23)
	ROUND_F(8, Y24, Y25, Y26, Y27)
	ROUND_F(12, Y28, Y29, Y30, Y31)
	ROUND_G(16, Y17, Y22, Y27, Y16)
	ROUND_G(20, Y21, Y26, Y31, Y20)
	ROUND_G(24, Y25, Y30, Y19, Y24)
	ROUND_G(28, Y29, Y18, Y23, Y28)
	ROUND_H(32, Y21, Y24, Y27, Y30)
	ROUND_H(36, Y17, Y20, Y23, Y26)
	ROUND_H(40, Y29, Y16, Y19, Y22)
	ROUND_H(44, Y25, Y28, Y31, Y18)
	ROUND_I(48, Y16, Y23, Y30, Y21)
	ROUND_I(52, Y28, Y19, Y26, Y17)
	ROUND_I(56, Y24, Y31, Y22, Y29)
	ROUND_I(60, Y20, Y27, Y18, Y25)

	VPADDD Y4, Y0, Y0
	VPADDD Y5, Y1, Y1
	VPADDD Y6, Y2, Y2
	VPADDD Y7, Y3, Y3
	ADDQ   $64, AX
	CMPQ   AX, CX
	JLT    block

	VMOVDQU Y0, 0(DI)
	VMOVDQU Y1, 32(DI)
	VMOVDQU Y2, 64(DI)
	VMOVDQU Y3, 96(DI)
	VZEROUPPER
	RET
