cimport cython

ctypedef unsigned long long word_t

cdef word_t _MASK, _GOLDEN, _SPREAD
cdef double _SPAN
cdef int FREQUENCIES

cdef word_t _mix(word_t word) noexcept

@cython.final
cdef class LossyLinks:
    cdef readonly dict peers, first_way
    cdef readonly int[::1] listeners
    cdef word_t _seed
    cdef double _burst_slots
    cdef float[::1] _loss, _floors

    @cython.locals(link=word_t, block=word_t, loss=double, floor=double)
    cdef bint spares_way(self, long long way, word_t sender, word_t slot, int frequency) except -1
