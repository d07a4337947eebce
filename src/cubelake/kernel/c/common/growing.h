#pragma once

#include "machine.h"

/* An array that grows. It starts zeroed, always has SLACK, and ends with free(at). */
typedef struct {
    void *at;
    size_t length, capacity; /* in bytes */
} Growing;

/* Room for so many more bytes, or NULL. The length is unchanged. */
static inline void *room_in(Growing *array, size_t more) {
    if (array->length + more + SLACK > array->capacity) {
        size_t capacity = MAX(array->length + more + SLACK, 2 * array->capacity);
        void *moved = realloc(array->at, capacity);
        if (!moved) return NULL;
        array->at = moved, array->capacity = capacity;
    }
    return (uint8_t *)array->at + array->length;
}

static inline bool push(Growing *array, const void *item, size_t size) {
    void *room = room_in(array, size);
    if (room) memcpy(room, item, size), array->length += size;
    return room;
}

#define COUNT_OF(array, Type) ((array).length / sizeof(Type))
