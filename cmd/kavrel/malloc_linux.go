package main

// With cgo, Pebble allocates its block cache with malloc. glibc gives each thread its own arena, and never moves free
// memory between arenas, so the cache's resident memory grows far beyond its size. The limit must be set before the
// runtime starts its threads. journal/bug-malloc-arenas-exceed-memory.md has the measurements.

/*
#include <malloc.h>

#ifdef M_ARENA_MAX
__attribute__((constructor)) static void limit_malloc_arenas(void) { mallopt(M_ARENA_MAX, 1); }
#endif
*/
import "C"
