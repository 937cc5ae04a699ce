/* SipHash-1-3 with 128 bits of output, for messages of whole 64-bit words.
 *
 * Python has this function only with 64 bits of output and for a contiguous message (journal/repeated-rows.md).
 */
#pragma once

#include <stdint.h>
#include <string.h>

enum { SIPHASH_KEY_SIZE_BYTES = 16 };

typedef struct __attribute__((packed, may_alias)) {
    uint64_t high, low;
} Hash128;

typedef struct {
    uint64_t v0, v1, v2, v3, size_bytes;
} SipHash;

static inline uint64_t rotate_left(uint64_t word, int bit_count) {
    return word << bit_count | word >> (64 - bit_count);
}

static inline void siphash_run_rounds(SipHash *state, int round_count) {
    for (; round_count > 0; round_count--) {
        state->v0 += state->v1, state->v2 += state->v3;
        state->v1 = rotate_left(state->v1, 13) ^ state->v0, state->v3 = rotate_left(state->v3, 16) ^ state->v2;
        state->v0 = rotate_left(state->v0, 32) + state->v3, state->v2 += state->v1;
        state->v1 = rotate_left(state->v1, 17) ^ state->v2, state->v3 = rotate_left(state->v3, 21) ^ state->v0;
        state->v2 = rotate_left(state->v2, 32);
    }
}

static inline SipHash siphash_create(const char *key) {
    uint64_t words[2];
    memcpy(words, key, SIPHASH_KEY_SIZE_BYTES);
    return (SipHash){words[0] ^ UINT64_C(0x736f6d6570736575), words[1] ^ UINT64_C(0x646f72616e646f6d) ^ 0xee,
                     words[0] ^ UINT64_C(0x6c7967656e657261), words[1] ^ UINT64_C(0x7465646279746573), 0};
}

static inline void siphash_add_word(SipHash *state, uint64_t word) {
    state->v3 ^= word;
    siphash_run_rounds(state, 1);
    state->v0 ^= word, state->size_bytes += sizeof word;
}

/* The caller's state can take further words. */
static inline Hash128 siphash_compute_digest(SipHash state) {
    siphash_add_word(&state, state.size_bytes << 56);
    state.v2 ^= 0xee;
    siphash_run_rounds(&state, 3);
    uint64_t first_word = state.v0 ^ state.v1 ^ state.v2 ^ state.v3;
    state.v1 ^= 0xdd;
    siphash_run_rounds(&state, 3);
    return (Hash128){first_word, state.v0 ^ state.v1 ^ state.v2 ^ state.v3};
}
