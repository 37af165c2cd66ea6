cimport cython

@cython.final
cdef class Node:
    cdef public int kind, row
    cdef public bint has_clock
    cdef public long long base, passed, last, rests, tuned, charged, charge, scan_end, own_now, booted, depth
    cdef public double drift, clock_offset
    cdef public tuple step, following
    cdef public list heard
    cdef public dict queue
    cdef public object number, resume, sides, inbox, firmware, flash
