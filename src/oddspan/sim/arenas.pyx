"""The arenas that arenas.py describes, as a hook on Python's allocator. The interpreter's lock guards them.

A process has one region of arenas, sized for its first medium, and keeps it. An arena is a few *blocks* of 64
*grains*. An object takes the first run of grains that is free within a block, which keeps an arena compact.
"""

import sysconfig
import tracemalloc

from libc.stdint cimport uint64_t
from libc.stdlib cimport calloc
from libc.string cimport memcpy, memset
from posix.mman cimport MAP_ANON, MAP_FAILED, MAP_PRIVATE, PROT_READ, PROT_WRITE, madvise, mmap

cdef extern from "Python.h":
    """
    #ifndef MADV_HUGEPAGE
    #define MADV_HUGEPAGE MADV_NORMAL
    #endif
    """
    enum: MADV_HUGEPAGE
    ctypedef enum PyMemAllocatorDomain:
        PYMEM_DOMAIN_MEM
        PYMEM_DOMAIN_OBJ
    ctypedef struct PyMemAllocatorEx:
        void* ctx
        void* (*malloc)(void*, size_t) noexcept
        void* (*calloc)(void*, size_t, size_t) noexcept
        void* (*realloc)(void*, void*, size_t) noexcept
        void (*free)(void*, void*) noexcept
    void PyMem_GetAllocator(PyMemAllocatorDomain, PyMemAllocatorEx*)
    void PyMem_SetAllocator(PyMemAllocatorDomain, PyMemAllocatorEx*)
    void prefetch "__builtin_prefetch"(void*, int writing, int locality)
    int trailing_zeros "__builtin_ctzll"(uint64_t)
    int leading_zeros "__builtin_clzll"(uint64_t)

cdef enum:
    GRAIN_BYTES = 32
    BLOCK_BYTES = 64 * GRAIN_BYTES
    BLOCKS = 8  # A sensor holds about 11 KB. Two more would save 4% of the CPU, for a seventh more memory.
    MOST_BYTES = 1024  # A larger object is left to Python.
    LINE_BYTES = 64
    SPARE_BYTES = 256  # Are fetched beyond the last object, for those that the turn will make.
    STRIDE_LINES = 8  # Of the next sensor's, with each call. All at once would stall the processor.

ctypedef struct Block:
    uint64_t used
    uint64_t ends  # The last grain of each object.

cdef char* region = NULL
cdef size_t region_bytes = 0
cdef Block* blocks = NULL
cdef Block* entered = NULL
cdef PyMemAllocatorEx[2] pythons
cdef int fetched = -1, fetching = -1
cdef char* ahead = NULL
cdef char* ahead_end = NULL


cdef inline void fetch_on() noexcept:
    global ahead
    cdef int line
    if ahead < ahead_end:
        for line in range(STRIDE_LINES):
            prefetch(ahead + line * LINE_BYTES, 0, 3)
        ahead += STRIDE_LINES * LINE_BYTES


cdef void begin_fetching(int row) noexcept:
    global fetching, ahead, ahead_end
    cdef Block* own = blocks + row * BLOCKS
    cdef int last = BLOCKS - 1
    while last and not own[last].used:
        last -= 1
    fetching, ahead = row, region + <size_t>row * BLOCKS * BLOCK_BYTES
    ahead_end = ahead + last * BLOCK_BYTES + (64 - leading_zeros(own[last].used | 1)) * GRAIN_BYTES + SPARE_BYTES


cdef void* allocate(void* python, size_t size) noexcept:
    cdef int grains = (size + GRAIN_BYTES - 1) // GRAIN_BYTES, length, step, first, index
    cdef uint64_t starts
    fetch_on()
    if entered and 0 < size <= MOST_BYTES:
        for index in range(BLOCKS):
            starts, length = ~entered[index].used, 1
            while starts and length < grains:
                step = min(length, grains - length)
                starts, length = starts & starts >> step, length + step
            if starts:
                first = trailing_zeros(starts)
                entered[index].used |= ((<uint64_t>1 << grains) - 1) << first
                entered[index].ends |= <uint64_t>1 << first + grains - 1
                return region + (entered + index - blocks) * BLOCK_BYTES + first * GRAIN_BYTES
    return (<PyMemAllocatorEx*>python).malloc((<PyMemAllocatorEx*>python).ctx, size)


cdef inline int grains_at(size_t offset) noexcept:
    return 1 + trailing_zeros(blocks[offset // BLOCK_BYTES].ends >> offset // GRAIN_BYTES % 64)


cdef void release(void* python, void* address) noexcept:
    cdef size_t offset = <size_t>address - <size_t>region
    cdef uint64_t others
    fetch_on()
    if offset < region_bytes:
        others = ~(((<uint64_t>1 << grains_at(offset)) - 1) << offset // GRAIN_BYTES % 64)
        blocks[offset // BLOCK_BYTES].used &= others
        blocks[offset // BLOCK_BYTES].ends &= others
    else:
        (<PyMemAllocatorEx*>python).free((<PyMemAllocatorEx*>python).ctx, address)


cdef void* allocate_zeros(void* python, size_t count, size_t size) noexcept:
    if count > MOST_BYTES or size > MOST_BYTES or count * size > MOST_BYTES:
        return (<PyMemAllocatorEx*>python).calloc((<PyMemAllocatorEx*>python).ctx, count, size)
    cdef void* address = allocate(python, count * size)
    return memset(address, 0, count * size) if address else NULL


cdef void* resize(void* python, void* address, size_t size) noexcept:
    cdef size_t offset = <size_t>address - <size_t>region
    if not address:
        return allocate(python, size)
    if offset >= region_bytes:
        return (<PyMemAllocatorEx*>python).realloc((<PyMemAllocatorEx*>python).ctx, address, size)
    cdef size_t room = grains_at(offset) * GRAIN_BYTES
    if size <= room:
        return address
    cdef void* moved = allocate(python, size)
    if moved:
        memcpy(moved, address, room)
        release(python, address)
    return moved


cdef void reserve(size_t sensors) noexcept:
    global region, region_bytes, blocks
    cdef size_t size = sensors * BLOCKS * BLOCK_BYTES
    cdef void* memory = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANON, -1, 0)
    cdef PyMemAllocatorEx hook
    cdef PyMemAllocatorDomain domain
    cdef int index
    blocks = <Block*>calloc(sensors * BLOCKS, sizeof(Block))
    if memory == MAP_FAILED or not blocks:
        return
    madvise(memory, size, MADV_HUGEPAGE)
    region, region_bytes = <char*>memory, size
    for index in range(2):
        domain = PYMEM_DOMAIN_OBJ if index else PYMEM_DOMAIN_MEM
        PyMem_GetAllocator(domain, &pythons[index])
        hook = PyMemAllocatorEx(&pythons[index], allocate, allocate_zeros, resize, release)
        PyMem_SetAllocator(domain, &hook)


cdef class Arenas:
    def __init__(self, int sensors):
        # An earlier hook would take this one away as it ends. Without the lock, Python must place all objects.
        if sensors and not (region or tracemalloc.is_tracing() or sysconfig.get_config_var("Py_GIL_DISABLED")):
            reserve(sensors)
        self._sensors = min(sensors, <int>(region_bytes // (BLOCKS * BLOCK_BYTES)))

    cpdef void fetch(self, int row, int following) noexcept:
        global fetched
        if row != fetched and 0 <= row < self._sensors:
            if row != fetching:
                begin_fetching(row)
            while ahead < ahead_end:
                fetch_on()
        fetched = row
        if 0 <= following < self._sensors:
            begin_fetching(following)

    cpdef void enter(self, int row) noexcept:
        global entered
        self.fetch(row, -1)
        entered = blocks + row * BLOCKS if row < self._sensors else NULL

    cpdef void leave(self) noexcept:
        global entered
        entered = NULL
